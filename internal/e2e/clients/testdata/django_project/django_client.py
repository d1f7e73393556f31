import io
import os
from concurrent.futures import ThreadPoolExecutor

import django

os.environ["DJANGO_SETTINGS_MODULE"] = "settings"
django.setup()

from django.contrib.auth.models import Group, User
from django.core.management import call_command
from django.db import IntegrityError, OperationalError, connection, transaction
from django.db.models import Count, F, Sum
from django.db.models.functions import TruncDate
from shop.models import Order, Show

call_command("migrate")
buyer = User.objects.create_user("ada", "ada@example.com")
buyer.groups.add(Group.objects.get_or_create(name="fans")[0])
show_id = Show.objects.get(title__istartswith="opening").id


def buy_ticket(_):
    with transaction.atomic():
        show = Show.objects.select_for_update().get(id=show_id)
        if show.available == 0:
            return False
        show.available -= 1
        show.save()
        Order.objects.create(show=show, buyer=buyer, price="12.50")
        return True


@transaction.atomic
def list_locked_rows(**options):
    return list(Show.objects.select_for_update(**options).filter(id=show_id))


with ThreadPoolExecutor(6) as executor:
    assert sum(executor.map(buy_ticket, range(30))) == 10
    with transaction.atomic():
        assert list_locked_rows()
        assert executor.submit(list_locked_rows, skip_locked=True).result() == []
        assert isinstance(executor.submit(list_locked_rows, nowait=True).exception(), OperationalError)

assert list(Show.objects.annotate(count=Count("order"), total=Sum("order__price")).values_list("count", "total")) == [(10, 125)]
assert sum(row["count"] for row in Order.objects.values(day=TruncDate("created_at")).annotate(count=Count("id"))) == 10
assert len(list(Order.objects.select_related("show", "buyer").filter(buyer__groups__name="fans").iterator(chunk_size=3))) == 10
shows = Show.objects.bulk_create(Show(title=title, available=1, details={"city": title}) for title in "abc")
Show.objects.bulk_update(shows, ["available", "details"])
assert Show.objects.filter(details__city="b", details__has_key="city", details__contains={"city": "b"}).update(available=F("available") + 1) == 1
try:
    Order.objects.create(show_id=-1, buyer=buyer, price=1)
    raise AssertionError("an order of a missing show was accepted")
except IntegrityError:
    pass

models = io.StringIO()
call_command("inspectdb", "shop_order", stdout=models)
assert "show = models.ForeignKey('ShopShow'" in models.getvalue(), models.getvalue()
call_command("migrate", "shop", "zero")
assert "shop_show" not in connection.introspection.table_names()
call_command("flush", interactive=False)
assert not User.objects.exists()
