from django.conf import settings
from django.db import models


class Show(models.Model):
    title = models.CharField(max_length=80, unique=True)
    available = models.PositiveIntegerField()
    details = models.JSONField(default=dict)


class Order(models.Model):
    show = models.ForeignKey(Show, models.CASCADE)
    buyer = models.ForeignKey(settings.AUTH_USER_MODEL, models.PROTECT)
    price = models.DecimalField(max_digits=8, decimal_places=2)
    created_at = models.DateTimeField(auto_now_add=True)
