package dev.hawser.server.gateway.activity;

import dev.hawser.kernel.keys.Key;
import java.util.Collection;
import java.util.List;

/** The leading senders and keys of some time. The counts of all senders add up to the totals, but a key that leads in nothing is left out. */
public record ActivityReport(List<Sender> senders, List<KeyUse> keys) {
    public static final ActivityReport NONE = new ActivityReport(List.of(), List.of());

    /** The bytes are those of its commits, as they were sent. */
    public record Sender(Actor actor, long commits, long bytes, long denials) {}

    /**
     * What one actor has done with one key, as estimated from a sample.
     *
     * @param losses its attempts that were denied for the key
     * @param waits the turns that it has asked for on this key, perhaps for the sake of another
     * @param writes its commits that wrote the key
     * @param contendedWrites those of them that came while somebody at the same lane lost or waited there
     */
    public record KeyUse(int share, Key key, Actor actor, long losses, long waits, long writes, long contendedWrites) {}

    /** Adds up reports, and keeps so many leaders in each count. */
    public static ActivityReport sum(Collection<ActivityReport> reports, int leaders) {
        var sum = new Tallies();
        reports.forEach(sum::add);
        return sum.top(leaders);
    }
}
