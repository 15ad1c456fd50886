# With its spare copies down, the primary lent as much as its replicas

**Found by** an independent tester (a model).

**Cause.** Three spares put all the voters in one reserve, even if they were down. Within it only speed counted.

**Fix.** A spare that has been silent for 2 s relieves nobody and takes none of the six places. The primary has a rank of its own, behind the other reserves.

**Test.** `ChoiceOfLenders.SparesThatAreDownRelieveNobodyAndTakeNoPlace` and `Fetching.TheLastResortIsNotAskedForWhatAnotherReserveGives`.
