"""The installed library, as a user's own project meets it, and the Debian package."""

import re
import shlex
import subprocess

import pytest
from harness import BAD_INPUT, BUILD, DONE, PATIENTLY, TIMEOUT_S, ROOT, free_ports, wait_until
from test_documents import dead_links
from web import get


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_the_example_builds_against_the_installed_package(cluster, tmp_path):
    prefix, build = tmp_path / "prefix", tmp_path / "build"
    run("cmake", "--install", BUILD, "--prefix", prefix)
    run("cmake", "-G", "Ninja", "-S", ROOT / "examples", "-B", build, f"-DCMAKE_PREFIX_PATH={prefix}")
    run("cmake", "--build", build)

    assert run(prefix / "bin" / "roamtree", "--version").startswith("roamtree ")
    assert run(build / "hold_seat", cluster.servers[0]["address"]).splitlines() == [
        "alice holds event7/row3/seat12",
        "bob is too late: alice holds event7/row3/seat12",
        "bob cannot release event7/row3/seat12",
        "alice releases event7/row3/seat12",
    ]


def test_the_program_in_the_client_reference(cluster, tmp_path):
    blocks = dict(re.findall(r"^```(\w+)\n(.*?)^```", (ROOT / "docs/client.md").read_text(), re.M | re.S))
    (tmp_path / "CMakeLists.txt").write_text(blocks["cmake"])
    (tmp_path / "seats.cc").write_text(blocks["cpp"])
    run("cmake", "--install", BUILD, "--prefix", tmp_path / "prefix")
    run("cmake", "-G", "Ninja", "-S", tmp_path, "-B", tmp_path / "out", f"-DCMAKE_PREFIX_PATH={tmp_path}/prefix")
    run("cmake", "--build", tmp_path / "out")
    assert run(tmp_path / "out/seats", cluster.servers[0]["address"]) == blocks["console"].partition("\n")[2]


def test_the_readmes_program_gives_a_buyer_one_cart_at_a_time(new_cluster, tmp_path):
    cluster = new_cluster()
    include, _, body = re.search(r"```cpp\n(.*?)```", (ROOT / "README.md").read_text(), re.S)[1].partition("\n")
    for shown, given in ('"127.0.0.1:7400"', "argv[1]"), ("minutes(10)", "seconds(std::stoi(argv[2]))"):
        assert shown in body
        body = body.replace(shown, given)
    (tmp_path / "cart.cc").write_text(f"{include}\n#include <iostream>\nint main(int, char** argv) {{\n{body}}}")
    run("cmake", "--install", BUILD, "--prefix", tmp_path)
    library = next(tmp_path.rglob("libroamtree.so"))
    run("g++", "-std=c++20", tmp_path / "cart.cc", "-o", tmp_path / "cart", f"-I{tmp_path}/include",
        library, f"-Wl,-rpath,{library.parent}")

    def gets_a_cart(seconds):
        return "Your seats" in run(tmp_path / "cart", cluster.servers[0]["address"], str(seconds))

    for _ in range(3):
        assert gets_a_cart(1)
        wait_until(lambda: cluster("count", *PATIENTLY).stdout == "0\n")
    assert gets_a_cart(600)
    assert not gets_a_cart(600)


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    """A folder that holds it unpacked, with its control files in DEBIAN."""
    folder = tmp_path_factory.mktemp("package")
    run("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", folder)
    run("dpkg-deb", "--raw-extract", next(folder.glob("roamtree_*.deb")), folder / "root")
    return folder / "root"


def moved_into(root, path):
    """The text of one of the package's files, with the package's own paths under `root`."""
    return re.sub(r"(?<=[= \"])(/usr/bin|/etc|/var/lib)/roamtree", rf"{root}\g<0>",
                  (root / path).read_text())


def checked_unit(package, name, folder):
    unit = folder / name
    unit.write_text(moved_into(package, f"lib/systemd/system/{name}"))
    # It only warns of a key that it does not know.
    verdict = subprocess.run(["systemd-analyze", "verify", "--man=no", unit], text=True,
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert (verdict.returncode, verdict.stdout) == (0, "")
    run("systemd-analyze", "security", "--offline=yes", "--threshold=20", unit)
    return unit


def test_lintian_finds_no_error_and_the_documents_have_no_dead_link(package):
    run("lintian", "--allow-root", "--fail-on", "error", next(package.parent.glob("roamtree_*.deb")))
    assert dead_links((package / "usr/share/doc/roamtree").rglob("*.md")) == []


@pytest.mark.parametrize("name", ["roamtree.service", "roamtree-gateway.service"])
def test_only_wrong_settings_leave_a_unit_stopped(name):
    settings = dict(re.findall(r"^(\w+)=(.*)", (ROOT / "packaging" / name).read_text(), re.M))
    assert settings["Restart"] == "on-failure"
    assert settings["RestartPreventExitStatus"] == str(BAD_INPUT)
    assert settings.get("StartLimitIntervalSec") == "0"
    assert settings.get("RestartForceExitStatus") == "SIGHUP"


def test_the_gateways_unit(package, cluster, tmp_path):
    unit = checked_unit(package, "roamtree-gateway.service", tmp_path)
    command = shlex.split(re.search(r"^ExecStart=(.*)", unit.read_text(), re.M)[1])
    assert subprocess.run(command, env={}).returncode == BAD_INPUT

    port = free_ports(2)
    settings = package / "etc/roamtree/gateway.toml"
    text = re.sub("^# cluster = .*", f'cluster = ["{cluster.servers[0]["address"]}"]', settings.read_text(), flags=re.M)
    settings.write_text(text.replace(":6379", f":{port}").replace(":7479", f":{port + 1}"))
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as gateway:
        try:
            assert "Serving" in gateway.stderr.readline()
            wait_until(lambda: get(f"http://127.0.0.1:{port + 1}/readyz")[0] == 200)
        finally:
            gateway.terminate()
    assert gateway.returncode == DONE


def test_the_template_gives_each_server_places_of_its_own(package, tmp_path):
    unit = checked_unit(package, "roamtree@.service", tmp_path).read_text()
    for key in "StateDirectory", "RuntimeDirectory", "EnvironmentFile":
        assert "%i" in re.search(f"^{key}=.*", unit, re.M)[0]
    assert "StateDirectory=roamtree-instances/%i\n" in unit and " --instance %i $FLAGS\n" in unit


def test_the_debian_package(package, tmp_path):
    assert re.search("^Depends: .*libprotobuf", (package / "DEBIAN/control").read_text(), re.M)
    unit = checked_unit(package, "roamtree.service", tmp_path)
    command = shlex.split(re.search(r"^ExecStart=(.*) \$FLAGS", unit.read_text(), re.M)[1])
    settings = package / "etc/roamtree/roamtree.toml"
    settings.write_text(moved_into(package, settings))
    assert subprocess.run(command).returncode == BAD_INPUT
    assert f"RestartPreventExitStatus={BAD_INPUT}" in unit.read_text()

    # Every example in the file is put to use.
    port = free_ports(4)
    addresses = [f"127.0.0.1:{port + number}" for number in range(3)]
    filled_in = re.sub(r"^# ([a-z-]+ = )", r"\1", settings.read_text(), flags=re.M)
    filled_in = filled_in.replace(":7480", f":{port + 3}")
    settings.write_text(re.sub(r"10\.0\.0\.(\d):7400", lambda m: addresses[int(m[1]) - 1], filled_in))
    run(command[0], "certs", "--dir", tmp_path / "certs")
    (tmp_path / "certs/server").rename(package / "etc/roamtree/server")
    servers = [subprocess.Popen(command)] + [
        subprocess.Popen([*command, "--listen", address, "--machine", address, "--dir", tmp_path / address,
                          "--http", "off"])
        for address in addresses[1:]]
    try:
        cluster = ["--cluster", addresses[0], "--timeout", str(TIMEOUT_S),
                   "--credentials", tmp_path / "certs/operator"]
        run(command[0], "init", *cluster)
        run(command[0], "put", "k", "v", *cluster)
        assert run(command[0], "get", "k", *cluster) == "v\n"
    finally:
        for server in servers:
            server.terminate()
    assert [server.wait(TIMEOUT_S) for server in servers] == [DONE] * 3
    assert (package / "var/lib/roamtree/identity").exists()
