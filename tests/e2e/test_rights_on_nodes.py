"""What a node's part in the cluster, and its settings, mean for roles and event triggers."""

import re
import subprocess


def test_no_event_trigger_fires_on_a_replica(cluster):
    cluster.psql("""CREATE TABLE audit (tag text);
        CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO public.audit VALUES (tg_tag); END';
        CREATE EVENT TRIGGER note ON ddl_command_end EXECUTE FUNCTION note()""")
    cluster.wait_for_replicas()
    with cluster.connect(1) as session:
        session.execute("CREATE TEMP TABLE picked AS SELECT 1 a")
        assert session.execute("TABLE picked").fetchall() == [(1,)]


def test_a_role_keeps_its_name_when_the_user_setting_takes_it(standalone):
    def ask(user, query, **password):
        return subprocess.run(["psql", "-XAtwU", user, "-c", query], text=True, capture_output=True,
                              env=standalone.environment() | password).stdout.split()

    standalone.psql("CREATE ROLE app LOGIN PASSWORD 'its own'")
    standalone.stop()
    config = standalone.folder / "node0.toml"
    config.write_text(re.sub("user = .*", "user = 'app'", config.read_text()))
    standalone.start()
    assert ask("app", "SHOW is_superuser", PGPASSWORD="its own") == ["off"]
    assert ask("app", "SHOW is_superuser") == []
    assert ask("app_superuser", "SELECT rolname FROM pg_roles WHERE rolcanlogin ORDER BY 1") == [
        "app", "app_superuser"]
    ask("app_superuser", "ALTER ROLE app RENAME TO shop")
    assert ask("app", "SHOW is_superuser") == ["on"]
