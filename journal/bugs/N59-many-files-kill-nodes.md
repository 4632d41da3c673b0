# N59: many Parquet files killed nodes

**Found by** a tester of release 0.6.0's archives and files.

**How it showed.** A source over 180,000 files ended nodes of 1 GiB with `OutOfMemoryError`.

**Cause.** Their heap is 256 MB. Such a list takes 11 MB packed and about 80 MB unpacked, and two heap dumps had three sets of its entries each. Every decoded copy of a catalog, and every version that one kept, had its own. One new file logged the whole list again. Nothing compared any of this with the heap.

**Fix.** A list is packed in parts of 256 files. Equal parts are one object on a node and are unpacked once, and `CatalogDelta` logs only those that have changed. `ListRoom` lets the lists of all sources together grow to half of the leader's heap, and refuses more while the folder is still being listed. A list that is larger already stays in use.

**Test.** `ListRoomTest`, and `CatalogGrowthTest.theVersionsOfAListOfFilesShareTheirPartsInTheLogAndOnTheHeap`. In one run on three nodes of 1 GiB, a view counted 112,000 files in 23 s, and 20 more that came one by one with a pin after each.

**Cost.** The stored list has a new form, and that of 0.6.0 is read as one part.

**Then 200,000.** At first, nodes of 1 GiB took only 120,000 files, since each look made a second set of names and four maps of them. Now a look reuses the known names, searches sorted lists, and maps only the files that may have a like. `ValueRanges` are varints, which saved half of their bytes.

**What failed.** Counting a name's length once. With 200,000 random names of 147 characters the leader died: the packed list, 21 MB, was also in a record of the log, in its snapshot and in buffers. A character now counts four bytes, which admits about 147,000 of those.

**What is left.** A list at the limit leaves the leader little heap for large queries. The limit goes by the leader's heap, so a worker with much less memory is not protected.
