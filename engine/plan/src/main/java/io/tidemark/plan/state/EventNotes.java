package io.tidemark.plan.state;

/** Lets a stored text, such as an error's message, carry the name of the event that it is about. */
public final class EventNotes {
  /** What comes between the text and the event. */
  public static final String MARK = "\037event\037";

  private EventNotes() {}

  public static String nameOf(String source, int partition, long offset) {
    return "source " + source + ", partition " + partition + ", offset " + offset;
  }

  public static boolean isOfSource(String noted, String source) {
    return eventOf(noted).startsWith("source " + source + ", ");
  }

  public static String add(String text, String event) {
    return event.isEmpty() ? text : text + MARK + event;
  }

  public static String textOf(String noted) {
    int mark = noted.lastIndexOf(MARK);
    return mark < 0 ? noted : noted.substring(0, mark);
  }

  /** Returns the event, or nothing. */
  public static String eventOf(String noted) {
    int mark = noted.lastIndexOf(MARK);
    return mark < 0 ? "" : noted.substring(mark + MARK.length());
  }

  /** Returns the end of an error's message that names the event, or nothing. */
  public static String blame(String noted) {
    String event = eventOf(noted);
    return event.isEmpty() ? "" : "; the event is in " + event;
  }
}
