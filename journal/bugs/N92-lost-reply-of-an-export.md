# N92: a failed export left only its `_SUCCESS`

**Found by** a tester of release 0.6.0 against outside systems.

**How it showed.** S3's reply to one write was lost. The export failed, and deleted all its files but that one.

**Cause.** The client sent the write again and got 412, which the store took for another writer's object.

**Fix.** Each write has a random id in the object's metadata, and after a 412 the store asks whose the object is. That holds for backups and archives too. If a write fails outright, the export deletes that name with the rest. Only its first file might be another export's, so it leaves that, and says so.

**Test.** `S3ObjectStoreTest.aWriteWhoseAnswerIsLostIsNotTakenForAnothers`.

**Cost.** One `HEAD` for each write of a name that exists.

**What was rejected.** Comparing the contents: any two `_SUCCESS` files are equal.
