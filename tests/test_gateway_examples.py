"""The tutorial's sale runs from Node and from Go, with stock Redis clients."""

import collections
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import PATIENTLY, ROOT, TIMEOUT_S, wait_until
from test_gateway_clients import NODE_MODULES

GO_LIBRARIES = Path("/usr/share/gocode")


@pytest.fixture(params=["js", "go"])
def program(request, tmp_path):
    source = ROOT / "examples" / f"box_office.{request.param}"
    if request.param == "js":
        return ["env", f"NODE_PATH={NODE_MODULES}", "node", source]
    if not (shutil.which("go") and (GO_LIBRARIES / "src/github.com/gomodule").exists()):
        pytest.skip("Go is installed only by `scripts/test all`")
    environment = {**os.environ, "GO111MODULE": "off", "GOPATH": GO_LIBRARIES, "CGO_ENABLED": "0",
                   "GOCACHE": tmp_path / "cache"}
    subprocess.run(["go", "build", "-o", tmp_path / "office", source], env=environment, check=True)
    return [tmp_path / "office"]


def test_the_whole_sale(new_cluster, new_gateway, program):
    cluster = new_cluster()
    gateway = new_gateway(cluster, *PATIENTLY)

    def office(words):
        return subprocess.check_output([*program, str(gateway.port), *words.split()], text=True,
                                       timeout=TIMEOUT_S).strip()

    def rush(words, buyers):
        with ThreadPoolExecutor(buyers) as pool:
            return collections.Counter(pool.map(lambda number: office(words.format(number))[:8], range(buyers)))

    assert office("hold gala/A/01 alice") == office("hold gala/A/01 alice") == "held by alice"
    assert office("hold gala/A/01 bob") == "too late: held by alice"
    assert office("release gala/A/01 bob") == office("extend gala/A/01 bob") == "you do not hold that seat"
    assert office("extend gala/A/01 alice") == "extended"
    assert (office("hold gala/A/03 carol"), office("release gala/A/03 carol")) == ("held by carol", "released")
    assert office("hold gala/A/02 bob") == "held by bob"
    cluster.kill(0)
    assert office("buy gala/A/02 bob") == office("buy gala/A/02 bob") == "sold"
    assert office("buy gala/A/02 carol") == "you do not hold that seat"
    assert office("taken") == "gala/A/01: held by alice\ngala/A/02: sold to bob"
    cluster.up()
    assert rush("hold gala/B/01 buyer{}", 8) == {"held by ": 1, "too late": 7}

    assert office("sell frank 100") == office("sell frank 100") == "sold gala/A/03 gala/A/04 gala/A/05 gala/A/06"
    assert (office("sell frank 101"), office("sell gina 100")) == ("over your limit", "that order is somebody else's")
    assert rush("sell family{0} {0}", 8) == {"sold gal": 5, "sold out": 3}
    assert gateway.wire()("RT.COUNT", "order/", "order0") == 6
    assert (office("refund frank 100"), office("refund frank 100")) == ("refunded", "no such order")
    assert office("sell frank 102") == "sold gala/A/03 gala/A/04 gala/A/05 gala/A/06"

    assert office("refund frank 102") == "refunded"
    assert office("cart grace 1") == "held gala/A/03 gala/A/04"
    wait_until(lambda: gateway.wire()("RT.COUNT", "cart/", "cart0") == 0)
    assert (office("cart grace 600"), office("cart grace 600")) == ("held gala/A/03 gala/A/04", "over your limit")
