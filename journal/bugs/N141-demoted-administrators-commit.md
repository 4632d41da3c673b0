# N141: a demoted administrator's commit made a superuser

**Found by** [the tester of transactions](../runs/tested-transactions-and-rights.md).

**How it showed.** Her demotion was confirmed while her large write was applied. Her `CREATE USER … SUPERUSER` took effect 6 s later.

**Cause.** Once its writes may have run, a transaction cannot fail. Since [N47](N47-ddl-keeps-lost-rights.md), a demotion does not overlap its footprint either.

**Fix.** The loss counts at once, so she can start nothing more. But its statement returns only after each such transaction that it would have refused. What an administrator then reads is final. A cancel during that wait gives `40003`.

**Test.** `OverruledCommitsTest`.

| Option | Verdict |
| --- | --- |
| Refuse the demotion with `40001` | She could hold it off by committing all the time. |
| Leave out the steps that are no longer allowed | Half of a transaction would take effect. |
| **Apply it, and confirm it last** | Chosen. No log record or format changes. |

**Cost.** Such a `REVOKE` takes as long as the rest of that commit.
