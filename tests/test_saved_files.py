"""Files as people save them, names that are not text, and paths in settings."""

import contextlib
import os
import socket
import subprocess

import pytest
from harness import (BAD_INPUT, ROAMTREE, TIMEOUT_S, assert_one_sentence, free_ports, lines,
                     roamtree, wait_until)

LATIN_1 = os.fsdecode(b"Z\xfcrich")


def rows_of(cluster, key):
    return cluster("dump", "--from", key, "--to", key + "~").stdout


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_load_reads_what_a_spreadsheet_saves(cluster, key, tmp_path, encoding):
    (tmp_path / "rows").write_bytes(f"{key}1\tZoë\t\r\n\t\t\r\n{key}2\t\t\r\n\r\n".encode(encoding))
    assert cluster("load", tmp_path / "rows").stderr == ""
    assert rows_of(cluster, key) == f"{key}1\tZo\\xc3\\xab\n{key}2\t\n"


@pytest.mark.parametrize("value, cause", [(b"Value", "header"), (b'"ann"', "quotes"), (b"ann ", "space"),
                                          (b"expires=1800000000000", "no value")])
def test_what_may_be_a_spreadsheets_doing_is_named_but_a_dump_loads_exactly(cluster, key, value, cause):
    dump = lines([(key.encode(), value)])
    said = cluster("load", "-", stdin=dump).stderr
    assert said.count("\n") == 1 and "line 1 " in said and cause in said
    assert rows_of(cluster, key) == dump


@pytest.mark.parametrize("row", ["\u200b{}\t1", "\xef\xbb\xbf{}\t1", "{}\t1\u2028", "{}\xa0\t1"],
                         ids=["no-width", "mark", "separator", "no-break"])
def test_load_names_what_cannot_be_seen_unless_it_is_spelled_out(cluster, key, row):
    assert "line 1 has a character" in cluster("load", "-", stdin=row.format(key) + "\n").stderr
    assert cluster("load", "-", stdin=lines([row.format(key).encode().split(b"\t")])).stderr == ""
    cluster("delete", row.format(key).split("\t")[0])


@contextlib.contextmanager
def listening(port, *words, **options):
    with subprocess.Popen([ROAMTREE, *map(str, words)], **options) as process:
        def listens():
            assert process.poll() is None
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        try:
            wait_until(listens)
            yield
        finally:
            process.kill()


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_settings_and_passwords_may_come_from_windows(tmp_path, encoding):
    port = free_ports(2)
    (tmp_path / "secret").write_bytes("sesame\r\n".encode(encoding))
    settings = f'listen = "127.0.0.1:{port}"\r\n\r\npassword-file = "secret"\r\n'
    (tmp_path / "gateway.toml").write_bytes(settings.encode(encoding))
    with listening(port, "gateway", "--settings", tmp_path / "gateway.toml", "--cluster", f"127.0.0.1:{port + 1}"):
        with socket.create_connection(("127.0.0.1", port), TIMEOUT_S) as link:
            link.sendall(b"*2\r\n$4\r\nAUTH\r\n$6\r\nsesame\r\n")
            assert link.recv(100) == b"+OK\r\n"


@pytest.mark.parametrize("path, place", [("~/seats", "home/seats"), ("seats", "etc/seats")])
def test_a_path_in_settings_means_the_same_from_anywhere(tmp_path, path, place):
    port, settings = free_ports(1), tmp_path / "etc" / "server.toml"
    settings.parent.mkdir()
    settings.write_text(f'dir = "{path}"\nlisten = "127.0.0.1:{port}"\njoin = ["127.0.0.1:{port}"]\n')
    options = {"cwd": tmp_path, "env": {**os.environ, "HOME": str(tmp_path / "home")}}
    with listening(port, "serve", "--settings", settings, **options):
        wait_until((tmp_path / place).is_dir)
    assert not (tmp_path / path).exists()

    # An older release kept its data there.
    (tmp_path / path).mkdir(parents=True)
    refused = subprocess.run([ROAMTREE, "serve", "--settings", settings], capture_output=True,
                             text=True, timeout=TIMEOUT_S, **options)
    assert refused.returncode == BAD_INPUT
    assert_one_sentence(refused, str(tmp_path / path), str(tmp_path / place))


@pytest.mark.parametrize("flag, text", [
    ("--zone", LATIN_1), ("--machine", LATIN_1), ("--zone", "a\r"), ("--machine", "m" * 256),
    ("--advertise", LATIN_1 + ":7400")], ids=lambda text: ascii(text[:12]))
def test_a_name_that_is_not_text_stops_the_start(tmp_path, flag, text):
    address = f"127.0.0.1:{free_ports(1)}"
    assert_one_sentence(roamtree("serve", "--dir", tmp_path, "--listen", address, "--join", address,
                                 flag, text, expect=BAD_INPUT), flag)


@pytest.mark.parametrize("flag", ["--json", "--tls"])
def test_up_refuses_a_folder_that_json_cannot_name(tmp_path, flag):
    result = roamtree("up", "--dir", tmp_path / LATIN_1, "--base-port", free_ports(3), flag, expect=BAD_INPUT)
    assert_one_sentence(result, "UTF-8")


def test_two_pluses_are_a_key_and_a_value(new_cluster):
    cluster = new_cluster()
    cluster("put", "++", "++", "--ttl", 3600)
    assert cluster("scan", "--from", "++").stdout == "++\t++\n"
