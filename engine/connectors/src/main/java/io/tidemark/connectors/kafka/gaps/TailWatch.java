package io.tidemark.connectors.kafka.gaps;

import io.tidemark.connectors.SourceMonitor.Places;
import io.tidemark.connectors.kafka.batch.Marks;
import io.tidemark.connectors.kafka.client.TopicLink;
import io.tidemark.connectors.kafka.client.TopicLink.Layout;
import io.tidemark.connectors.kafka.client.TopicQuestions;
import io.tidemark.connectors.kafka.gaps.LeaderWatch.Word;
import io.tidemark.plan.source.TailDoubt;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Finds out for a monitor whether new leaders have all that the source has read. Its readers would
 * notice too, but a paused source has none, and one may still be waiting for the former leader.
 * Safe from any thread.
 */
public final class TailWatch {
  /** Where does the leader epoch of a source's mark end in the log of the present leader? */
  private record Question(int readEpoch, int leaderEpoch) {}

  private record Answer(Question question, EpochEndOffset end) {
    /** A log that never had the epoch names the end of an earlier one. */
    boolean confirms(long offset, int mark) {
      return end.leaderEpoch() == question.readEpoch
          ? end.endOffset() >= offset
          : !Marks.isExact(mark) && end.endOffset() == offset;
    }

    boolean refutes(long offset, int mark) {
      return question.readEpoch == Marks.leaderEpoch(mark)
          && end.endOffset() >= 0
          && end.endOffset() < offset;
    }

    Answer orShorter(Answer later) {
      return question.readEpoch == later.question.readEpoch
              && end.endOffset() >= 0
              && end.endOffset() < later.end.endOffset()
          ? this
          : later;
    }
  }

  private final Map<Integer, Question> open = new HashMap<>();
  private final Map<Integer, Answer> answers = new HashMap<>();
  private final Set<Node> awaited = new HashSet<>();

  /** By partition, the answer with the earliest end since the marks were last asked for. */
  private final Map<Integer, Answer> shortest = new HashMap<>();

  private Places lastRead = new Places(new long[0], new int[0]);

  /**
   * Returns the marks, with each truncation that a leader has shown. Retention or compaction may
   * remove its traces before a reader comes.
   */
  public synchronized int[] marksAt(Places read) {
    int[] marks = read.marks().clone();
    shortest.forEach((partition, answer) -> {
      if (partition < marks.length && answer.refutes(read.offsets()[partition], marks[partition])) {
        marks[partition] = Marks.withTruncation(marks[partition], true);
      }
    });
    shortest.putAll(answers);
    return marks;
  }

  /** Returns what a leader has said of an offset. None is asked about a known truncation. */
  public synchronized Word wordOf(int partition, int leaderEpoch, long offset, int mark) {
    Answer answer = answers.get(partition);
    if (answer == null
        || !answer.question.equals(new Question(Marks.leaderEpoch(mark), leaderEpoch))) {
      return Marks.wasTruncated(mark) ? Word.UNKNOWN : Word.AWAITED;
    }
    return answer.confirms(offset, mark) ? Word.GOES_ON : Word.UNKNOWN;
  }

  /** Returns the doubts by partition, and notes what to ask about those that are unchecked. */
  public synchronized SortedMap<Integer, TailDoubt> doubtsAbout(Places read, Layout layout) {
    SortedMap<Integer, TailDoubt> doubts = new TreeMap<>();
    lastRead = read;
    open.clear();
    for (int partition = 0; partition < read.marks().length; partition++) {
      int mark = read.marks()[partition];
      long offset = read.offsets()[partition];
      Question question = new Question(Marks.leaderEpoch(mark), layout.leaderEpoch(partition));
      if (offset == 0 || question.readEpoch < 0 || question.readEpoch >= question.leaderEpoch) {
        continue;
      }
      Answer answer = answers.get(partition);
      if (Marks.wasTruncated(mark)) {
        doubts.put(partition, TailDoubt.TRUNCATED);
      } else if (answer == null || !answer.question.equals(question)) {
        open.put(partition, question);
        doubts.put(partition, TailDoubt.UNCHECKED);
      } else if (!answer.confirms(offset, mark)) {
        doubts.put(partition, TailDoubt.TRUNCATED);
      }
    }
    return doubts;
  }

  /**
   * Sends the open questions to the leaders that owe no answer. It belongs to the link's thread.
   */
  public synchronized void ask(TopicLink link, Layout layout) {
    // A cluster at rest commits seldom, and a new leader has to be asked at once.
    var _ = doubtsAbout(lastRead, layout);
    Map<Node, OffsetForLeaderTopic> byLeader = new HashMap<>();
    open.forEach((partition, question) -> {
      Node leader = layout.leaders().get(partition);
      if (leader != null && !awaited.contains(leader)) {
        byLeader
            .computeIfAbsent(leader, _ -> new OffsetForLeaderTopic().setTopic(link.topic()))
            .partitions()
            .add(TopicQuestions.endOfEpoch(partition, question.readEpoch, question.leaderEpoch));
      }
    });
    awaited.addAll(byLeader.keySet());
    byLeader.forEach((leader, asked) ->
        link.ask(leader, TopicQuestions.EPOCH_ENDS, asked, answer -> take(leader, asked, answer)));
  }

  /** What the broker has refused stays open. */
  private synchronized void take(
      Node leader, OffsetForLeaderTopic asked, @Nullable OffsetForLeaderTopicResult answer) {
    awaited.remove(leader);
    Map<Integer, EpochEndOffset> ends = new HashMap<>();
    if (answer != null) {
      answer.partitions().forEach(end -> ends.put(end.partition(), end));
    }
    for (OffsetForLeaderPartition each : asked.partitions()) {
      EpochEndOffset end = ends.get(each.partition());
      if (end != null && end.errorCode() == Errors.NONE.code()) {
        Question question = new Question(each.leaderEpoch(), each.currentLeaderEpoch());
        Answer taken = new Answer(question, end);
        answers.put(each.partition(), taken);
        shortest.merge(each.partition(), taken, Answer::orShorter);
        open.remove(each.partition(), question);
      }
    }
  }
}
