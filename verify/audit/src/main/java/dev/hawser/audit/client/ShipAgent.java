package dev.hawser.audit.client;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.TransactionOptions;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Result;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.audit.record.Recorder;
import dev.hawser.audit.record.Step;
import dev.hawser.rig.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Makes ships' shares and deletes them again, while {@link Pilot}s work in them. Names come back, but each ship gets a
 * number of its own, so to the judge it is a share that starts empty.
 */
public final class ShipAgent implements AutoCloseable {
    private static final int FIRST_NUMBER = 100;
    private static final int LONGEST_STAY_MILLIS = 4000;

    private final Hawser hawser;
    private final Clerk clerk;
    private final Recorder recorder;
    private final Duration patience;
    private final AtomicInteger numbers = new AtomicInteger(FIRST_NUMBER);
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean working = true;

    public ShipAgent(Endpoint endpoint, Recorder recorder, Cue cue, Random seeds, Duration patience) {
        this.hawser = Waits.patiently(patience, () -> endpoint.builder().connect());
        this.clerk = new Clerk(hawser, "agent/w", List.of(), recorder);
        this.recorder = recorder;
        this.patience = patience;
        for (String name : endpoint.shipNames()) {
            Random dice = new Random(seeds.nextLong());
            threads.add(Waits.inBackground(name, () -> serve(name, cue, dice)));
        }
    }

    private void serve(String name, Cue cue, Random dice) {
        try {
            while (working) {
                int number = numbers.getAndIncrement();
                try (Share share = Waits.patiently(patience, () -> hawser.create(name))) {
                    giveNumber(Block.of(number, share));
                }
                cue.rest(LONGEST_STAY_MILLIS, dice);
                int id = Waits.patiently(patience, () -> hawser.locate(name)).id();
                long askedNanos = System.nanoTime();
                Waits.patiently(patience, () -> hawser.delete(name, id));
                recorder.add(new Event.Deleted(number, askedNanos, System.nanoTime()));
            }
        } catch (RuntimeException e) {
            recorder.add(new Event.Probed(Topic.OPERATIONS, "making and deleting " + name, "done", e.toString()));
        }
    }

    /** Its reads show the judge whatever an earlier ship may have left. */
    private void giveNumber(Block ship) {
        Waits.until(patience, () -> {
            Event.Ended ended = clerk.run(TransactionOptions.labelled("NUMBER_SHIP"), Clerk.USUAL_DEADLINE, calls -> {
                calls.get(ship, Block.NOTE);
                calls.count(ship, Step.TALLY);
                if (calls.get(ship, Block.NUMBER) == null) {
                    calls.put(ship, Block.NUMBER, String.valueOf(ship.number()));
                }
            });
            if (ended.result() == Result.THREW) {
                throw new IllegalStateException("Ship " + ship.number() + " was deleted, though nobody had asked.");
            }
            return ended.result() == Result.COMMITTED;
        });
    }

    /** Returns once the last ships are deleted. */
    @Override
    public void close() {
        working = false;
        Waits.join(threads);
        hawser.close();
    }
}
