"""A shop's queries, transactions and admin pages. The argument names this run's rows."""

import os
import re
import subprocess
import sys
import uuid
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import django

django.setup()

from django.contrib.auth.models import Group, Permission, User
from django.db import IntegrityError, transaction
from django.db.models import Avg, Case, Count, Exists, F, OuterRef, Q, Sum, Value, When, Window
from django.db.models.functions import Coalesce, Concat, ExtractYear, Length, Now, Rank, TruncMonth
from django.test import Client
from shop.models import Order, OrderLine, Product, Tag

LABEL = sys.argv[1]
PRODUCTS = Product.objects.order_by("id")
ORDERS = Order.objects.order_by("id")


def move_writer() -> None:
    subprocess.run(os.environ["HANDOFF_COMMAND"].split(), check=True, stdout=subprocess.DEVNULL)


def write_rows() -> None:
    customer = User.objects.create_user(f"{LABEL}-customer", password="secret")
    group, _ = Group.objects.get_or_create(name="staff")
    group.permissions.set(Permission.objects.filter(codename__endswith="_product"))
    customer.groups.add(group)
    print(customer.id, sorted(customer.get_all_permissions()))
    tag = Tag.objects.create(slug=LABEL)
    products = Product.objects.bulk_create(
        Product(name=f"{LABEL} {size}", price=Decimal("2.25") * size, attributes={"size": size})
        for size in range(1, 5)
    )
    tag.product_set.add(*products[:3])
    for product in products:
        product.stock = 10
    Product.objects.bulk_update(products, ["stock"])
    Product.objects.update_or_create(name="Lamp", defaults={"attributes": {"colors": ["red"]}})

    with transaction.atomic():
        product = PRODUCTS.select_for_update().get(id=products[0].id)
        order = Order.objects.create(
            customer=customer,
            created_at=datetime(2024, 3, 1, 2, 30, tzinfo=UTC),
            token=uuid.UUID(int=7),
        )
        move_writer()
        OrderLine.objects.bulk_create(
            OrderLine(order=order, product=item, quantity=2) for item in products[:2]
        )
        PRODUCTS.filter(id=product.id).update(stock=F("stock") - 2)
        try:
            with transaction.atomic():
                PRODUCTS.update(price=F("price") - 5)
        except IntegrityError as error:
            print(error.__cause__.sqlstate)
    try:
        with transaction.atomic():
            order.lines.update(product_id=0)
            move_writer()
    except IntegrityError as error:
        print(error.__cause__.sqlstate)
    print(tag.id, order.id, [product.id for product in products], products[3].delete())


def run_queries() -> None:
    lines = OrderLine.objects.filter(product=OuterRef("id"))
    for query in [
        PRODUCTS.filter(Q(name__icontains="LAM") | Q(price__range=(4, 7))),
        PRODUCTS.filter(name__startswith=LABEL, name__regex=r"[12]$").exclude(tags__slug="old"),
        PRODUCTS.filter(tags__slug__in=["old", LABEL]).distinct()[1:3],
        PRODUCTS.filter(attributes__size__gte=2),
        PRODUCTS.filter(Q(attributes__contains={"size": 1}) | Q(attributes__colors__0="red")),
        PRODUCTS.filter(attributes__has_key="size", attributes__has_any_keys=["size", "weight"]),
        PRODUCTS.annotate(sold=Coalesce(Sum("orderline__quantity"), 0)).filter(sold__lt=2),
        PRODUCTS.annotate(is_sold=Exists(lines), first=lines.order_by("id").values("order")[:1]),
        PRODUCTS.annotate(rank=Window(Rank(), order_by="-price"), length=Length("name")),
        PRODUCTS.annotate(title=Concat("name", Case(When(stock=0, then=Value(" (out)"))))),
        ORDERS.filter(created_at__date="2024-02-29", created_at__lt=Now(), is_paid=False),
        ORDERS.annotate(year=ExtractYear("created_at")).filter(created_at__week_day=5),
        ORDERS.annotate(month=TruncMonth("created_at"), due_at=F("created_at") + timedelta(30)),
        ORDERS.annotate(age=Value(datetime(2024, 4, 1, tzinfo=UTC)) - F("created_at")),
        ORDERS.annotate(total=Sum(F("lines__quantity") * F("lines__product__price"))),
    ]:
        print(list(query.values()), query.count())
    print(PRODUCTS.aggregate(Avg("price"), tagged=Count("tags", filter=Q(stock__gt=0))))
    print(sorted(PRODUCTS.order_by().values_list("name").union(Tag.objects.values_list("slug"))))
    for order in ORDERS.select_related("customer").prefetch_related("lines__product__tags"):
        print(order.customer, sorted(line.product.name for line in order.lines.all()))
    for index, product in enumerate(PRODUCTS.iterator(chunk_size=2)):
        print(product.name, product.stock)
        if index == 0:
            PRODUCTS.update(stock=F("stock") + 1)
            move_writer()


def browse_admin() -> None:
    User.objects.create_superuser(LABEL, password="secret")
    client = Client()
    print(client.post("/admin/login/", {"username": LABEL, "password": "secret"}).status_code)
    fields = {
        "name": f"{LABEL} pen",
        "price": "1.5",
        "stock": 3,
        "attributes": '{"a": 1}',
        "tags": 1,
    }
    print(client.post("/admin/shop/product/add/", fields).status_code)
    move_writer()
    for path in [
        "",
        "shop/product/?q=pen&_facets=1",
        "shop/product/1/change/",
        "shop/product/1/delete/",
        "shop/order/",
        "shop/order/1/change/",
        "auth/user/",
        "auth/group/1/change/",
    ]:
        response = client.get(f"/admin/{path}")
        print(response.status_code, *re.sub(r"<[^>]*>", " ", response.text).split())
    print(client.post("/admin/logout/").status_code)


write_rows()
run_queries()
browse_admin()
