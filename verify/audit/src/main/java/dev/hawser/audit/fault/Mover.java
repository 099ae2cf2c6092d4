package dev.hawser.audit.fault;

import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.audit.client.Cue;
import dev.hawser.audit.client.Endpoint;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.rig.Operator;
import dev.hawser.rig.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Follows where the shares are, and may keep moving them between groups, whatever else is going on. */
public final class Mover implements AutoCloseable {
    private static final int LONGEST_REST_MILLIS = 4000;
    private static final Duration LONGEST_WATCH = Duration.ofSeconds(30);

    private final Hawser hawser;
    private final Evidence evidence;
    private final Cue cue;
    private final int groups;
    private final Duration patience;
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean working = true;

    /** Moves shares among the first so many groups. With none, it only notes the moves that the cluster makes by itself. */
    public Mover(Endpoint endpoint, int groups, Evidence evidence, Cue cue, Random seeds, Duration patience) {
        this.hawser =
                Waits.patiently(patience, () -> endpoint.builder().asOperator().connect());
        this.evidence = evidence;
        this.cue = cue;
        this.groups = groups;
        this.patience = patience;
        List<String> names = new ArrayList<>(endpoint.shareNames());
        names.add(endpoint.warehouseName());
        for (String name : names) {
            Random dice = new Random(seeds.nextLong());
            repeat(groups > 1 ? () -> move(name, dice) : () -> follow(name));
        }
        if (groups > 1) {
            // A ship that turns up elsewhere may be a new one, so these moves are not counted.
            Random dice = new Random(seeds.nextLong());
            repeat(() -> endpoint.shipNames().forEach(name -> {
                Waits.sleepMillis(dice.nextInt(LONGEST_REST_MILLIS / 4));
                order(name, 1 + dice.nextInt(groups));
            }));
        }
    }

    private void repeat(Runnable round) {
        threads.add(Waits.inBackground("mover", () -> {
            while (working) {
                round.run();
            }
        }));
    }

    private void move(String name, Random dice) {
        cue.rest(LONGEST_REST_MILLIS, dice);
        int from = groupOf(name);
        int to = 1 + dice.nextInt(groups);
        if (from == 0 || from == to || !order(name, to)) {
            return;
        }
        if (dice.nextInt(6) == 0) {
            Waits.sleepMillis(dice.nextInt(100));
            // This calls the move off, or else moves the share back.
            order(name, from);
        } else {
            awaitMove(name, from, true);
        }
    }

    private void follow(String name) {
        int from = groupOf(name);
        if (from == 0) {
            Waits.sleepMillis(1000);
        } else {
            awaitMove(name, from, false);
        }
    }

    private void awaitMove(String name, int from, boolean ordered) {
        long fromNanos = System.nanoTime();
        long stillThereNanos = fromNanos;
        while (working && (!ordered || Waits.since(fromNanos).compareTo(LONGEST_WATCH) < 0)) {
            long askedNanos = System.nanoTime();
            int group = groupOf(name);
            if (group == from) {
                stillThereNanos = askedNanos;
            } else if (group != 0) {
                evidence.add(new Event.Moved(
                        name, from, group, ordered, ordered ? fromNanos : stillThereNanos, stillThereNanos));
                return;
            }
            Waits.sleepMillis(ordered ? 20 : 500);
        }
    }

    /** Returns 0 if the share does not exist, or the cluster does not say. */
    private int groupOf(String name) {
        try {
            return hawser.locate(name).group();
        } catch (HawserException e) {
            return 0;
        }
    }

    private boolean order(String name, int group) {
        try {
            hawser.admin("move", "{\"share\": \"%s\", \"group\": %d}".formatted(name, group));
            return true;
        } catch (HawserException e) {
            return false;
        }
    }

    /** Stops, and demands that every move ends. Call it once the faults are over. */
    @Override
    public void close() {
        working = false;
        Waits.join(threads);
        Operator operator = new Operator(hawser);
        if (operator.await(patience, status -> status.movingShares().isEmpty()).isEmpty()) {
            evidence.add(new Event.Probed(Topic.MOVES, "the last moves", "ended", operator.lastAnswer()));
        }
        hawser.close();
    }
}
