# An open slot's export turned read-only after a minute

**Found by** an independent tester (a model), who tried to break the first fix.

**How it showed.** With an older kept snapshot, an importer on the same node could not write.

**Cause.** A slot's exporter was not noted as open.

**Fix.** It is.

**Test.** `test_only_an_open_exporters_token_can_be_written_through_after_a_minute`.
