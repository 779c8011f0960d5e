"""A retry must not hear that a write is done which the cluster has discarded.

Trigger: an `atomic` sells a seat, and has its first key in another group. `restore --replace` takes the seats back to before that.
Expected: its retry is unknown, or sells the seat again.
Got: it exits with 0, and the seat is free.
Cause: its retry record is in a group that holds none of the restored range, and so hears nothing of the restore.
The control's first key is the seat.
"""
import groups, rig, roamtree


def find_fault(folder):
    cluster = rig.Cluster(f"{folder}/cluster")
    orders, seats = list(groups.spread(roamtree.Client(cluster.addresses), 3).values())[:2]
    cluster.ok("backup", f"{folder}/backup", "--from", f"{seats}seat/", "--to", f"{seats}seat0")
    steps = [f"put\t{orders}order\tann\n", f"insert\t{seats}seat/1\tann\n"]
    sale, text = ("atomic", "-", "--request-id", rig.request_id()), "".join(steps[::-1] if rig.CONTROL else steps)
    cluster.ok(*sale, stdin=text)
    cluster.ok("restore", f"{folder}/backup", "--replace")
    if cluster(*sale, stdin=text).returncode == 0 and cluster("get", f"{seats}seat/1").returncode == 1:
        return "the retry heard that its sale was done, though the seat is free"


rig.main(find_fault)
