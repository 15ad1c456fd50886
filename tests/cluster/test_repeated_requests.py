"""A request to etcd may arrive twice, and the second time long after the first."""

import base64
import json

from etcd_faults import Detour, Etcd
from harness import wait_until


class Recorder(Detour):
    """Keeps each write that etcd has taken, by the last word of each of its keys."""

    def __init__(self, cluster):
        super().__init__(cluster)
        self.holding, self.taken = False, []

    def deliver(self, path, body):
        status, answer = super().deliver(path, body)
        keys = {base64.b64decode(step["request_put"]["key"]).decode().rpartition("/")[2]
                for step in body.get("success", []) if "request_put" in step}
        if keys and json.loads(answer).get("succeeded"):
            self.taken.append((keys, path, body))
        return status, answer

    def has_seen(self, key):
        return any(keys == {key} for keys, *_ in self.taken)


def test_no_write_takes_effect_twice(cluster):
    cluster.kill(0, 1, 2)
    Etcd(cluster).control(["del"], "password")
    with Recorder(cluster) as recorder:
        for node in range(3):
            cluster.start_node(node)
        cluster.wait_until_all_serve()
        cluster.psql("CREATE TABLE marks ()")
        wait_until(lambda: recorder.has_seen("note") and recorder.has_seen("password"),
                   "the note and the password have been written")
        repeated = [keys for keys, *request in list(recorder.taken)
                    if json.loads(Detour.deliver(recorder, *request)[1]).get("succeeded")]
        assert repeated == []
