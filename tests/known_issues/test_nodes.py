"""Which node leads."""

from expected import bug, known_issue
from harness import wait_until
from test_rows_as_values import change_program


@known_issue("`baton raise-version` can hand over to a voter that shares a zone with the other "
             "voter, so that commits are saved in one zone")
def test_raising_the_version_keeps_commits_in_two_zones(start_cluster, build, baton):
    cluster = start_cluster(memory="64MB", program="baton-previous")
    for node, zone in enumerate(["alone", "shared", "shared"]):
        file = cluster.folder / f"node{node}.toml"
        file.write_text(f"zone = '{zone}'\n{file.read_text()}")
    change_program(cluster, build / "baton")
    wait_until(lambda: cluster.primary() == 0 or cluster.switch_over(0), "the lone voter leads")
    wait_until(lambda: "version is 5" in baton("raise-version", "--dir", cluster.folder).stdout,
               "the version is raised")
    primary = cluster.primary()
    with bug():
        assert primary == 0
