"""A doubtful row gets a message that names the cause.

Trigger: a row's value is missing before its `expires=`.
Expected: `load` refuses it, or warns.
Got: the expiry is stored as the value of a permanent key, in silence.
Cause: `RowReader::note_doubts` does not look for that.
The control's row has its value.
"""
import rig


def find_fault(folder):
    cluster = rig.Cluster(folder)
    cluster.ok("put", "model", "ann", "--ttl", 600)
    expiry = cluster.ok("dump").split()[-1]
    loaded = cluster("load", "-", stdin="\t".join(["seat", *["ann"] * rig.CONTROL, expiry]) + "\n")
    if cluster("get", "seat").stdout.strip() == expiry and "expires" not in loaded.stderr:
        return f"{expiry} was stored as a value, with no warning"


rig.main(find_fault)
