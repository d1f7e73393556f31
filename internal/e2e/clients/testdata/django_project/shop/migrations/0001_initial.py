from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("auth", "0012_alter_user_first_name_max_length")]
    operations = [
        migrations.CreateModel("Show", [
            ("id", models.AutoField(primary_key=True)),
            ("name", models.CharField(max_length=40)),
            ("available", models.PositiveIntegerField()),
        ]),
        migrations.CreateModel("Order", [
            ("id", models.BigAutoField(primary_key=True)),
            ("show", models.ForeignKey("Show", models.CASCADE)),
            ("buyer", models.ForeignKey("auth.User", models.PROTECT)),
            ("price", models.IntegerField()),
            ("created_at", models.DateTimeField(auto_now_add=True)),
        ]),
        migrations.RunPython(lambda apps, _: apps.get_model("shop", "Show").objects.create(name="Opening night", available=10), migrations.RunPython.noop),
    ]
