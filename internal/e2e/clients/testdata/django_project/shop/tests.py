from django.db import connection
from django.test import TestCase

from shop.models import Show


class TestDatabaseTest(TestCase):
    def test_runs_in_a_migrated_database_of_its_own(self):
        with connection.cursor() as cursor:
            cursor.execute("SELECT current_database()")
            self.assertEqual(cursor.fetchone(), ("test_spate",))
        self.assertEqual(Show.objects.count(), 1)
