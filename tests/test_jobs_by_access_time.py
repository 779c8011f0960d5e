"""Shows E48: a job deletes the files that have not been read lately."""

import time

import pytest
from harness import DONE, PATIENTLY
from known_issues import known_issue, promise
from test_tidied_files import laid_out, on_paused_servers


@pytest.mark.open_bug
@pytest.mark.parametrize("age", ["-mmin", pytest.param("-amin", marks=known_issue("E48", always=False))])
def test_a_job_that_goes_by_age_stops_no_sale_on_a_linked_log(new_fleet, age):
    fleet = new_fleet(prepare=laid_out("mkdir -p $O/log; ln -s $O/log $D/log"))
    for number in range(50):
        fleet("put", "seat", number, *PATIENTLY)
        time.sleep(0.4)
    on_paused_servers(fleet, f"find -L $D -mindepth 1 -type f {age} +0.15 -delete")
    time.sleep(2)
    for key in ("first", "second"):
        sale = fleet("put", key, "alice", "--timeout", 4, expect=None)
        promise(sale.returncode == DONE, sale.stderr)
