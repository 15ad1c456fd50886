"""Migrates Django's own apps, reads the schema back, uses it, and migrates back."""

import io
import os

import django
from django.conf import settings
from django.core.management import call_command

APPS = ("admin", "auth", "contenttypes", "sessions", "sites", "flatpages", "redirects")
settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql",
                           "NAME": os.environ["PGDATABASE"]}},
    INSTALLED_APPS=[f"django.contrib.{app}" for app in APPS], SECRET_KEY="test", USE_TZ=True,
    SITE_ID=1)
django.setup()


def use():
    from django.contrib.auth.models import Group, Permission, User

    ann = User.objects.create(username="ann")
    clerks = Group.objects.get_or_create(name="clerks")[0]
    clerks.permissions.set(Permission.objects.filter(codename__startswith="view_"))
    ann.groups.add(clerks)
    assert User.objects.get(username__iexact="ANN").has_perm("auth.view_user")
    assert clerks.delete()[0] > 2


call_command("migrate", skip_checks=True)
call_command("migrate", skip_checks=True, check_unapplied=True)
models = io.StringIO()
call_command("inspectdb", stdout=models)
assert "user = models.ForeignKey(AuthUser, models.DO_NOTHING)" in models.getvalue()
assert "Unable to inspect" not in models.getvalue()
use()
call_command("flush", interactive=False)
for app in APPS:
    call_command("migrate", app, "zero", skip_checks=True)
