"""The step insert-any, and claims of keys apart, in the command."""

import pytest
from harness import BAD_INPUT, NO, assert_one_sentence


def test_insert_any_prints_its_keys_or_its_number(cluster, key):
    line = f"insert-any\t{key}/\t08\t10\t2\tmine\t600\n"
    assert cluster("atomic", "-", stdin=line).stdout == f"{key}/08\tmine\n{key}/09\tmine\n"
    no = cluster("atomic", "-", stdin=f"put\t{key}\tx\n{line}", expect=NO)
    assert no.stdout == "2\n"
    assert "too few" in no.stderr
    assert cluster("count", "--from", key, "--to", key + "~").stdout == "2\n"


@pytest.mark.parametrize("words, named", [(("000", "256", "1"), "256"), (("1", "6", "0"), "COUNT"),
                                          (("1", "10", "1"), "widths")])
def test_insert_any_past_a_limit_is_bad_input(cluster, key, words, named):
    result = cluster("atomic", "-", stdin="\t".join(["insert-any", key, *words, "x\n"]), expect=BAD_INPUT)
    assert_one_sentence(result, named)


def test_a_claim_apart_takes_all_or_none(cluster, key):
    spans = f"{key}/a\t1\t3\n{key}/b\t1\t2\n"
    cluster("put", f"{key}/a2", "taken")
    assert cluster("claim", "-", 5, "x", "--apart", stdin=spans, expect=NO).stdout == ""
    assert cluster("claim", "-", 3, "x", "--apart", stdin=spans).stdout == f"{key}/a1\n{key}/a3\n{key}/b1\n"
    cluster("claim", "-", 1, "x", "--apart", "--leave-no-single", stdin=spans, expect=BAD_INPUT)
