"""Django's own Redis cache, and sessions that are kept in it."""

import unittest

import django
from django.conf import settings
from django.core.cache import cache
from django.http import HttpResponse
from django.test import Client
from django.urls import path
from django.views.decorators.cache import cache_page
from servers import PORTS, until

settings.configure(
    ALLOWED_HOSTS=["testserver"],
    # Django writes to the first server, and reads from the others.
    CACHES={
        "default": {
            "BACKEND": "django.core.cache.backends.redis.RedisCache",
            "LOCATION": [f"redis://127.0.0.1:{port}" for port in PORTS],
        }
    },
    MIDDLEWARE=["django.contrib.sessions.middleware.SessionMiddleware"],
    ROOT_URLCONF=__name__,
    SECRET_KEY="test",
    SESSION_ENGINE="django.contrib.sessions.backends.cache",
)
django.setup()


def visit(request, step):
    if step == "login":
        request.session.cycle_key()
    if step == "logout":
        request.session.flush()
    request.session["visits"] = request.session.get("visits", 0) + 1
    return HttpResponse(request.session["visits"])


@cache_page(600)
def seat_map(request):
    return HttpResponse(str(cache.incr("drawn")) * 500_000)


urlpatterns = [path("map", seat_map), path("<step>", visit)]


class Django(unittest.TestCase):
    def test_the_cache(self):
        self.assertEqual(cache.set_many({"a": 1, "b": {"seats": [2]}}, 600), [])
        self.assertEqual(cache.get_many(["a", "b", "c"]), {"a": 1, "b": {"seats": [2]}})
        self.assertEqual([cache.add("a", 5), cache.add("c", 5), cache.incr("a", 2)], [False, True, 3])
        self.assertTrue(cache.touch("a", None) and cache.touch("c", 1))
        until(lambda: "c" not in cache)
        cache.delete_many(["b", "c"])
        self.assertEqual(cache.get_many(["a", "b"]), {"a": 3})
        cache.clear()
        self.assertEqual(cache.get_or_set("a", "anew"), "anew")

    def test_a_large_page_is_drawn_once(self):
        cache.set("drawn", 0)
        self.assertTrue(all(Client().get("/map").content == b"1" * 500_000 for _ in range(3)))

    def test_sessions(self):
        ann, bob = Client(), Client()
        steps = [(ann, "/home"), (ann, "/home"), (bob, "/home"), (ann, "/login"), (ann, "/logout"), (bob, "/home")]
        self.assertEqual([int(who.get(page).content) for who, page in steps], [1, 2, 1, 3, 1, 2])
