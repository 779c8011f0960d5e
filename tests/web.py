"""Asks a server's HTTP port, past any proxy."""

import urllib.error
import urllib.request

from harness import TIMEOUT_S


def get(url, context=None, **request):
    """The status and the body."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=context))
    try:
        with opener.open(urllib.request.Request(url, **request), timeout=TIMEOUT_S) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
