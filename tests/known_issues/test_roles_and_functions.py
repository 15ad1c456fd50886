"""Functions that run as another role than the session has."""

from expected import bug, known_issue


@known_issue("A cursor that is fetched after SET ROLE loses the settings that its functions make")
def test_a_cursors_function_keeps_its_setting(standalone):
    standalone.psql("""CREATE ROLE app; CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql
        AS $$BEGIN PERFORM set_config('a.b', 'kept', true); RETURN 1; END$$""")
    shown = standalone.psql("""BEGIN; DECLARE c CURSOR FOR SELECT f(); SET ROLE app; FETCH c;
        SELECT current_setting('a.b', true)""")
    with bug():
        assert "kept" in shown
