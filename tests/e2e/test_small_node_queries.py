"""The smallest node's queries use the memory that it has, before they go to disk."""


def test_a_sort_of_a_few_megabytes_needs_no_file(start_cluster):
    node = start_cluster(replicas=0, memory="32MB")

    def files_after_sorting(rows):
        assert node.rows(f"""SELECT n FROM generate_series(1, {rows}) n
                             ORDER BY repeat('x', 200) || n OFFSET {rows - 1}""") == [(rows - 1,)]
        return node.rows("SELECT temp_files FROM pg_stat_database")[0][0]

    assert files_after_sorting(10_000) == 0
    assert files_after_sorting(100_000) > 0
