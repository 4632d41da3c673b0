# A gateway could send a `Confirm` that no coordinator could decode

**Cause.** The request held a `tailMap` of the gateway's lineage, and several threads encoded it. Such a view counts its size lazily and without a lock, so one thread wrote a size that another had only half counted. The coordinators then closed the connection.

**Fix.** `Confirm` copies the map. The other views in the cluster's code were read: they are copied first, stay on their loop, or are sublists of lists that never change, which know their size.

**Test.** `ConfirmTest`.
