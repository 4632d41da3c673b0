package io.tidemark.dataflow.upsert;

import io.tidemark.dataflow.layout.StoredNotes;
import io.tidemark.plan.source.IdType;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.types.BytesVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Finds the keys of a batch for which the last record may not tell everything, as where Debezium
 * repeats changes or leaves values out. For the others it keeps the {@link RepeatedChanges} and the
 * {@link MixedIds} up to date.
 */
final class ChangeRepairs {
  private static final int NONE = -1;

  private final UpsertEvents events;
  private final StoredUpserts stored;
  private final IdType[] idTypes;
  private final Map<Integer, RepeatedChanges> changes = new HashMap<>();
  private final BitSet intricate;

  /** Takes over a set of keys that are known to need {@link PartialUpdates}. */
  ChangeRepairs(UpsertEvents events, StoredUpserts stored, BitSet intricate) {
    this.events = events;
    this.stored = stored;
    this.intricate = intricate;
    idTypes = MixedIds.typesOf(stored.notes, events);
    for (int row = 0; row < events.size(); row++) {
      int key = events.key(row);
      if (events.leavesValuesOut(row)
          || events.isRejected(row)
          || idTypes[key] == IdType.MIXED
          || !stored.isPlain(key)) {
        intricate.set(key);
      }
    }
    followChanges();
  }

  /** Follows each key that has positions, as long as its records come in their changes' order. */
  private void followChanges() {
    BitSet positioned = new BitSet();
    BitSet unordered = new BitSet();
    int[] previous = new int[stored.size()];
    Arrays.fill(previous, NONE);
    for (int row = 0; row < events.size(); row++) {
      int key = events.key(row);
      int last = previous[key];
      previous[key] = row;
      if (RecordNote.hasPosition(events.notes(), row)
          || RecordNote.hasPosition(stored.notes, key)) {
        positioned.set(key);
      }
      boolean follows = last == NONE || events.offset(row) > events.offset(last);
      if (follows && positioned.get(key) && !unordered.get(key) && !intricate.get(key)) {
        boolean hasPast = last != NONE || stored.has(key);
        follows =
            changes
                .computeIfAbsent(
                    key, _ -> new RepeatedChanges(RecordNote.of(stored.notes, key), hasPast))
                .advance(
                    events.note(row), last == NONE ? stored.hasRow(key) : !events.deletes(last));
      }
      if (!follows) {
        unordered.set(key);
      }
    }
    unordered.and(positioned);
    intricate.or(unordered);
  }

  /** Returns the batch's rows of each key whose records must be applied in turn. */
  SortedMap<Integer, List<Integer>> rowsOfIntricateKeys() {
    SortedMap<Integer, List<Integer>> rows = new TreeMap<>();
    for (int row = 0; !intricate.isEmpty() && row < events.size(); row++) {
      if (intricate.get(events.key(row))) {
        rows.computeIfAbsent(events.key(row), _ -> new ArrayList<>()).add(row);
      }
    }
    return rows;
  }

  /** Adds the encoded last record of any other key, with the note that it is to have. */
  void addWithNote(BytesVector to, BytesVector rests, int key, int row) {
    RepeatedChanges followed = changes.isEmpty() ? null : changes.get(key);
    if (followed == null && idTypes[key] == events.idType(row)) {
      StoredNotes.addJoined(to, rests, key, events.notes(), row);
      return;
    }
    RecordNote note = followed != null ? followed.noteToStore() : events.note(row);
    if (note == null) {
      to.addFrom(rests, key);
    } else {
      BytesVector encoded = new BytesVector();
      encoded.add(note.toBytes(idTypes[key]));
      StoredNotes.addJoined(to, rests, key, encoded, 0);
    }
  }
}
