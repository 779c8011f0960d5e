"""Asks a server's HTTP port, past any proxy."""

import ssl
import urllib.error
import urllib.request

from harness import TIMEOUT_S


def showing(credentials):
    """A context that shows that folder's certificate, or none. Like a probe, it checks nothing."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if credentials:
        context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    return context


def get(url, context=None, **request):
    """The status and the body."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=context))
    try:
        with opener.open(urllib.request.Request(url, **request), timeout=TIMEOUT_S) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
