# A replaced column made a row variable NULL

**Found by** an independent tester (a model).

**How it showed.** Another session added a wider column, filled it, dropped `balance` and renamed the new one. A running
loop then wrote NULL over every balance.

**Cause.** [An earlier fix](row-kept-across-a-migration-kills-the-node.md) made variables follow their columns by
position, even to read one field.

**Fix.** A plain field is read as the variable has it. In the whole row, a column that has taken another's name in its
place takes its value. Each carrying over starts from the value as it was set, so the steps of a migration lose nothing
between them.

The first try read a wrong field when one statement used both a field and the whole row, since the second use moved the
fields. An existing test caught that. Such a statement is now bound again.

It also went by the name even if the variable had a value for the new column itself, and so stored dollars as cents. That
value now stays if the function made the change. If another session did, two different values get 40001.

**Test.** `tests/sql/cases/values/records_across_migrations.case`.

**Later.** [A later fix](kept-rows-were-known-by-their-names.md) stopped passing values on by name.
