package io.tidemark.protocol;

/**
 * Says that a source is further behind some other, by the arrival of their events, than a healthy
 * cluster allows. Unlike a {@link Skew}, it is known of sources that meet in no view, and takes no
 * more room for each pair. Statements that read such a pair are refused.
 *
 * @param limitMillis the sources are ahead whose {@link SourceProgress#newestMillis} is later
 * @param sinceMicros the epoch time since which it has been behind without a break
 */
public record Trail(long limitMillis, Skew.Cause cause, long sinceMicros) {}
