# Committing DDL together with writes

**Problem.** A transaction's DDL is decided in the commit log, and its writes by the worker that leads users' tables. A gateway used to send
the statements one by one, and drop what they had made if a later one failed. Other sessions saw each step, rows that they wrote into the
new table were dropped with it, and a gateway that died left half a transaction.

**Today.** The relations that a transaction adds enter the catalog together and hidden, as one *build*. Once its views have caught up, the
gateway sends the writes, which name that build. The commit record of the epoch that contains the writes also publishes the relations.
`Transactions` holds the rules.

## Who decides

| option | for | against |
| --- | --- | --- |
| The gateway, with compensation | No change to the cluster. | Steps are visible, a `DROP` cannot be taken back, and nobody finishes for a dead gateway. |
| The log carries the writes | One record decides all. | Writes reach 64 MiB, and they can still fail at the shard, on a key or a conflict. |
| Publish first, and roll the epoch back if the writes fail | Catalog and rows change in the same epoch. | Any duplicate key would roll back every view in the cluster. |
| **The writes decide, and the commit record publishes** (built) | Nothing is undone that anybody saw. The gateway is not needed after it has sent them. | The catalog follows the rows by up to three epochs. |

None was timed; correctness decided.

The epochs that were planned before the writes committed have the rows and still the old catalog. I first wanted to give them a derived catalog, but
clients wait for catalog versions by number, and a version between two others breaks that. So those epochs commit and are never announced. Gateways stay
on the epoch before for as long as an epoch or two take.

## What must not happen after the writes

Publishing runs the statements again on the catalog of that moment, and by then it must not fail. So while writes may be under way, any other change
is first tried against them, and refused with `40001` if it would break one. That needs no list of which statements conflict, so new kinds of DDL are covered.

Giving up takes two steps, since an epoch under way may yet run the writes. The build is marked, and removed once an epoch with that mark has committed.

## How it is checked

The simulation's clients swap a table, fill it, build a view and add a row to another table in one transaction, with a failing write in one of four and a cancel in one of three. Every
epoch that any gateway hears of is read in full. The first 28 seeds served 359 such transactions through 500 faults.
