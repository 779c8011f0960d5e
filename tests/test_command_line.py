"""Each flag means what it says, wherever it stands, and a missing value is not made up."""

import concurrent.futures
import socket
import subprocess

import pytest
from harness import BAD_INPUT, PATIENTLY, assert_one_sentence, free_ports, roamtree


@pytest.mark.parametrize("flags", ["--from --to --replace", "--replace --from --dry-run",
                                   "--replace --from --to=", "--replace --from --timeout=5",
                                   "--replace --from -h", "--replace --from --"])
def test_an_unquoted_empty_variable_makes_no_bound_of_the_next_flag(cluster, key, tmp_path, flags):
    cluster("backup", tmp_path / "backup", "--from", key, "--to", key + "z", *PATIENTLY)
    cluster("put", key, "sold", *PATIENTLY)
    assert_one_sentence(cluster("restore", tmp_path / "backup", *flags.split(), expect=BAD_INPUT), "--from=")
    assert cluster("get", key, *PATIENTLY).stdout == "sold\n"


def test_nor_a_prefix(tmp_path):
    holder = ("certs", "--dir", tmp_path, "--role", "read-write", "--name", "shop")
    assert_one_sentence(roamtree(*holder, "--write", "--read=seat/", expect=BAD_INPUT), "--write=")


def test_a_value_may_still_look_like_a_flag(cluster, key):
    cluster("put", *PATIENTLY, "--", key, "--ttl")
    cluster("put", *PATIENTLY, "--if-value=--ttl", "--", key, "--sold")
    cluster("delete", key, "--if-value", "--sold", *PATIENTLY)


@pytest.mark.parametrize("command", ["serve", "gateway"])
def test_a_flag_before_the_command_overrides_the_settings(tmp_path, command):
    address, settings = f"127.0.0.1:{free_ports(1)}", tmp_path / "settings.toml"
    own = {"serve": f'dir = "data"\njoin = "{address}"', "gateway": f'cluster = "{address}"'}
    settings.write_text(f'{own[command]}\nlisten = "{address}"\ncredentials = "of-the-file"\n')
    before = ("--credentials", "before", command, "--settings", settings)
    assert "before/ca.pem" in roamtree(*before, expect=BAD_INPUT).stderr
    assert "after/ca.pem" in roamtree(*before, "--credentials", "after", expect=BAD_INPUT).stderr


def test_up_refuses_credentials_before_its_name_too(tmp_path):
    try:
        refused = roamtree("--credentials", tmp_path, "up", "--dir", tmp_path / "data", "--base-port", free_ports(3),
                           expect=BAD_INPUT)
    finally:
        if (tmp_path / "data").exists():
            roamtree("down", "--dir", tmp_path / "data")
    assert_one_sentence(refused, "--tls")


def test_up_forgets_a_flag_that_it_refused(new_cluster):
    cluster = new_cluster()
    cluster.kill(0)
    with socket.create_server(("127.0.0.1", port := free_ports(3))):
        roamtree("up", "--dir", cluster.directory, "--http-port", port, expect=BAD_INPUT)
        cluster.up()


def test_certs_that_run_at_once_share_one_authority(tmp_path):
    roles = ["server", "operator", "read-write", "read-only"]
    for folder in (tmp_path / str(attempt) for attempt in range(20)):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            list(pool.map(lambda role: roamtree("certs", "--dir", folder, "--role", role), roles))
        subprocess.run(["openssl", "verify", "-CAfile", folder / "authority/ca.pem",
                        *(folder / role / "cert.pem" for role in roles)], check=True)


def test_certs_signs_nothing_with_another_authoritys_key(tmp_path):
    for name in "ours", "other":
        roamtree("certs", "--dir", tmp_path / name)
    (tmp_path / "other/authority/key.pem").rename(tmp_path / "ours/authority/key.pem")
    assert_one_sentence(roamtree("certs", "--dir", tmp_path / "ours", "--role", "server", expect=BAD_INPUT), "key")
