"""A follower whose cluster has been started from old copies of its disks."""

import shutil
import subprocess

from harness import PATIENTLY
from instants import following


def test_a_rollback_is_noticed_though_other_backups_came_first(new_cluster, tmp_path):
    cluster, folder, copy = new_cluster(), tmp_path / "instants", tmp_path / "copy"

    def follow():
        with following("backup", folder, cluster) as follower:
            follower.catch_up()
            return follower.output.read_text()

    follow()
    cluster.down()
    subprocess.run(["cp", "-a", "--sparse=always", cluster.directory, copy], check=True)
    cluster.up()
    cluster("insert", "seat", "sold", *PATIENTLY)
    assert "went back" not in follow()

    cluster.down()
    shutil.rmtree(cluster.directory)
    shutil.move(copy, cluster.directory)
    cluster.up()
    for _ in range(5):
        cluster("backup", tmp_path / "file", *PATIENTLY)
    assert "went back" in follow()
