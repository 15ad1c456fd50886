# A cascade that waited missed renumbered children

**Found by** an independent tester (a model).

**How it showed.** One session shifted the positions of an invoice's lines under `UNIQUE (invoice, position)`,
while another's delete of the invoice waited. Some lines stayed without their invoice. SET NULL and ON UPDATE
CASCADE left the same orphans.

**Cause.** The search's view was made after the view that the action wrote through, and so saw its tombstones.
Removing one child's newest index entry hid the entry that another child had under that key in the search's
view.

**Fix.** The search's view is made first, and sees none of the action's changes. Each child that it finds is
[followed](renumbered-rows.md) to its newest version, so the repeated passes are gone, and with them a false
23505 when a moved child was left for a later pass.

**Test.** `tests/sql/cases/write/renumbered_children.case`.

**Cost.** None: a child is locked once where it was locked twice. Not measured.
