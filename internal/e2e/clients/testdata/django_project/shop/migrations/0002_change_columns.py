from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("shop", "0001_initial")]
    operations = [
        migrations.RenameField("Show", "name", "title"),
        migrations.AlterField("Show", "title", models.CharField(max_length=80, unique=True)),
        migrations.AlterField("Show", "id", models.BigAutoField(primary_key=True)),
        migrations.AddField("Show", "details", models.JSONField(default=dict)),
        migrations.AlterField("Order", "price", models.DecimalField(max_digits=8, decimal_places=2)),
    ]
