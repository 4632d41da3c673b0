# K49: large floats, escaped defaults and two versions of an import were misread

**Found by** a review of the decoders.

**How it showed.** The float 1099511758848 became 1099511800000 in a `bigint`. The default `"\303\251"` of proto2 became `Ã©`. An enum's newer value lost its name if another import had the older file.

**Cause.** A float went by its shortest text. The parser gives a character for each escaped byte. The first reference of a name won.

**Fix.** Above 2²⁴ a float is written exactly for a wider column of numbers. A schema is parsed as bytes. Protobuf takes the latest version of each import.

A smaller float keeps its shortest decimal, so 0.1 stays 0.1, as it does when the same producer sends JSON. So does a key, since rows are stored under it.

**Test.** `large-floats.case` and `ProtobufDecoderTest`.
