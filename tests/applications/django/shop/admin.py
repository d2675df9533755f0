from django.contrib import admin

from .models import Order, OrderLine, Product, Tag


class OrderLineInline(admin.TabularInline):
    model = OrderLine


admin.site.register(
    Product,
    list_display=["name", "price"],
    list_filter=["tags"],
    search_fields=["name"],
    ordering=["name"],
)
admin.site.register(Tag, ordering=["slug"])
admin.site.register(Order, date_hierarchy="created_at", inlines=[OrderLineInline])
