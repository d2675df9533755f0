from django.conf import settings
from django.db import models
from django.db.models.functions import Lower


class Tag(models.Model):
    slug = models.SlugField(unique=True)


class Product(models.Model):
    name = models.CharField(max_length=80, db_index=True)
    price = models.DecimalField(max_digits=10, decimal_places=2)
    stock = models.IntegerField(default=0, db_default=0)
    description = models.TextField(blank=True)
    attributes = models.JSONField(default=dict, blank=True)
    tags = models.ManyToManyField(Tag, blank=True)

    class Meta:
        constraints = (
            models.CheckConstraint(condition=models.Q(price__gte=0), name="price_not_negative"),
            models.UniqueConstraint(Lower("name"), name="unique_name"),
        )


class Order(models.Model):
    customer = models.ForeignKey(settings.AUTH_USER_MODEL, models.SET_NULL, null=True)
    created_at = models.DateTimeField()
    is_paid = models.BooleanField(default=False)
    token = models.UUIDField(null=True, blank=True)
    gift = models.ForeignKey(Product, models.SET_NULL, null=True, blank=True, related_name="+")


class OrderLine(models.Model):
    order = models.ForeignKey(Order, models.CASCADE, related_name="lines")
    product = models.ForeignKey(Product, models.PROTECT)
    quantity = models.PositiveIntegerField()
