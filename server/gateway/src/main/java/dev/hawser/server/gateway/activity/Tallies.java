package dev.hawser.server.gateway.activity;

import dev.hawser.kernel.keys.Key;
import dev.hawser.server.gateway.activity.ActivityReport.KeyUse;
import dev.hawser.server.gateway.activity.ActivityReport.Sender;
import java.util.ArrayList;
import java.util.List;

/** An {@link ActivityReport} that is being counted. */
final class Tallies {
    private static final int MOST_SENDERS = 4_096;
    private static final int MOST_KEYS = 1_024;

    /** A table that is full is cut to so many leaders in each count. */
    private static final int SURVIVORS = 64;

    private record Use(int share, Key key, Actor actor) {}

    private Ranking<Actor> senders = new Ranking<>(3, Actor::coarser);
    private Ranking<Use> keys = new Ranking<>(4, use -> null);

    void add(ActivityReport report) {
        report.senders().forEach(each -> addSender(each.actor(), each.commits(), each.bytes(), each.denials()));
        report.keys().forEach(this::add);
    }

    void addSender(Actor actor, long commits, long bytes, long denials) {
        long[] row = senders.row(actor);
        row[0] += commits;
        row[1] += bytes;
        row[2] += denials;
        if (senders.rows().size() > MOST_SENDERS) {
            senders = senders.top(SURVIVORS);
        }
    }

    void add(KeyUse use) {
        keys.add(
                new Use(use.share(), use.key(), use.actor()),
                use.losses(),
                use.waits(),
                use.writes(),
                use.contendedWrites());
        if (keys.rows().size() > MOST_KEYS) {
            keys = keys.top(SURVIVORS);
        }
    }

    ActivityReport top(int leaders) {
        List<Sender> topSenders = new ArrayList<>();
        senders.top(leaders).rows().forEach((actor, row) -> topSenders.add(new Sender(actor, row[0], row[1], row[2])));
        List<KeyUse> topKeys = new ArrayList<>();
        keys.top(leaders)
                .rows()
                .forEach((use, row) ->
                        topKeys.add(new KeyUse(use.share, use.key, use.actor, row[0], row[1], row[2], row[3])));
        return new ActivityReport(topSenders, topKeys);
    }
}
