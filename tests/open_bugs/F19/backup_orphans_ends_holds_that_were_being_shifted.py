"""O17, G24, K19: `backup-orphans` gives back the holds that a rescue lost, with the time that they have left.

Trigger: a group's servers die while `reset-time` is moving its holds' ends ahead, which takes a second for 100,000 holds. Slow disks
widen that here. One loses its data, the cluster is rescued, and the others' orphans are backed up and restored.
Expected: every hold is back.
Got: exit 0, and most holds are skipped as ended, 9 s into their 300.
How often: every time.
Cause: cli/orphans_command.cc copy_rows saves each row's end as it is stored, though those from `shift_from_key` on lack `shift_ms`.
Fix: add the shift that is under way to those rows.

--control has quick disks, so the shift is over when the servers die.
"""
import glob, shutil, subprocess, time
import copies, wall_clocks, rig, roamtree

SEATS = 2000


def find_fault(folder):
    cluster = wall_clocks.Machines(folder, 3, clock_s=-400)
    emptied, *lost = cluster.machines
    held_at = time.monotonic()
    with roamtree.Client(cluster.addresses) as client:
        for _ in range(SEATS // 250):
            client.claim([roamtree.Span("seat/", 0, SEATS - 1, 4)], 250, "alice" * 200, ttl=300)
    for machine in cluster.machines:
        machine.set_clock(0)
        machine.turn(3, 0 if rig.CONTROL else 400)
    time.sleep(2)
    reset = copies.Running(cluster, "reset-time")
    time.sleep(3)
    for machine in cluster.machines:
        machine.kill()
        machine.turn(3, 0)
    reset.stop()

    shutil.rmtree(emptied.dir + "/nodes")
    shutil.rmtree(emptied.dir + "/log")
    emptied.start()
    rescue = lambda: (done := cluster("rescue", "--lost", ",".join(each.address for each in lost), "--accept-data-loss")).returncode == 0 and done
    print(rig.wait_for(rescue, 60, "the rescue").stdout)
    for machine in lost:
        machine.start()
    rig.wait_for(lambda: all(glob.glob(f"{machine.dir}/orphans/1-*") for machine in lost), 60, "the orphans")
    cluster.wait_until_healthy()
    time.sleep(2)
    with open(f"{folder}/backup", "wb") as backup:
        subprocess.run(["roamtree", "backup-orphans", *glob.glob(f"{folder}/*/orphans")], stdout=backup, check=True)
    print(copies.said(cluster("restore", backup.name, "--only-absent")))
    if (left := int(cluster.ok("count"))) != SEATS:
        return f"{time.monotonic() - held_at:.0f} s into holds of 300 s, the restore skipped {SEATS - left} of {SEATS} as ended"


rig.main(find_fault)
