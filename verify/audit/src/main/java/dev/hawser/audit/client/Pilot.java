package dev.hawser.audit.client;

import dev.hawser.Changes;
import dev.hawser.Hawser;
import dev.hawser.NoSuchShareException;
import dev.hawser.Share;
import dev.hawser.ShareDeletedException;
import dev.hawser.ShareNotOpenException;
import dev.hawser.ShareUnavailableException;
import dev.hawser.Snapshot;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Result;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.audit.record.Recorder;
import dev.hawser.audit.record.Step;
import dev.hawser.rig.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Works in ships and in the port at once, and watches both, while the {@link ShipAgent} deletes the ships under it. */
final class Pilot {
    private final Hawser hawser;
    private final Clerk clerk;
    private final Onlooker onlooker;
    private final List<Block> port;
    private final Recorder recorder;

    /** The ships that the watcher has seen and believes to exist, by name. */
    private final Map<String, Block> watched = new ConcurrentHashMap<>();

    private volatile boolean watcherSeesShips;

    Pilot(Hawser hawser, Clerk clerk, Onlooker onlooker, List<Block> port, Recorder recorder) {
        this.hawser = hawser;
        this.clerk = clerk;
        this.onlooker = onlooker;
        this.port = port;
        this.recorder = recorder;
    }

    /** Returns a round of work on whichever ship has the name. It is for one thread. */
    Consumer<Random> visitorOf(String name) {
        return new Visitor(name)::work;
    }

    void onChanges(Snapshot snapshot, Changes changes) {
        Set<Integer> deleted = new TreeSet<>();
        for (String name : changes.deletedShares()) {
            Optional.ofNullable(watched.remove(name)).ifPresent(ship -> deleted.add(ship.number()));
        }
        watched.keySet().removeIf(name -> !snapshot.unavailableShares().contains(name));
        for (String name : snapshot.shares()) {
            if (snapshot.holds(name)) {
                asShip(snapshot.share(name), snapshot).ifPresent(ship -> watched.put(name, ship));
            }
        }
        List<Block> blocks = new ArrayList<>(port);
        blocks.addAll(watched.values());
        onlooker.onChanges(snapshot, changes, blocks, deleted);
        watcherSeesShips = !watched.isEmpty();
    }

    /** Gives the watcher time to hear of the last deletions. The judge looks at its last call. */
    void awaitDeletions(Duration patience) {
        Waits.until(patience, () -> !watcherSeesShips);
    }

    /** Returns nothing for a block of the port, or for a ship that has yet to get its number. */
    static Optional<Block> asShip(Share share, Snapshot snapshot) {
        return Optional.ofNullable(Block.of(0, share).slots().get(snapshot, Block.NUMBER))
                .map(box -> Block.of(Integer.parseInt(box.container()), share));
    }

    private final class Visitor {
        private final String name;
        private @Nullable Share share;
        private @Nullable Block ship;
        private @Nullable Block lastShip;

        Visitor(String name) {
            this.name = name;
        }

        void work(Random dice) {
            Waits.sleepMillis(dice.nextInt(60));
            if (ship == null) {
                board(dice);
            } else if (visit(ship, dice) == Result.THREW) {
                lastShip = ship;
                ship = null;
                share = null;
            }
        }

        private void board(Random dice) {
            try {
                share = share == null ? hawser.open(name) : share;
                ship = asShip(share, hawser.snapshot()).orElse(null);
            } catch (ShareDeletedException e) {
                share = null;
            } catch (NoSuchShareException | UnavailableException | ShareUnavailableException e) {
                Waits.sleepMillis(50);
            }
            // A process that has yet to be told of the deletion opens the old ship again.
            if (ship != null && lastShip != null && ship.number() != lastShip.number()) {
                tryOldHandle(lastShip, dice);
            }
        }

        /** A newer ship of the same name is open now, and the old handle must not reach it. */
        private void tryOldHandle(Block old, Random dice) {
            String got;
            try {
                got = "read " + old.slots().ref(Block.NUMBER).get(hawser.snapshot());
            } catch (ShareNotOpenException e) {
                got = "deleted: " + old.share().isDeleted();
            }
            recorder.add(new Event.Probed(Topic.OLD_HANDLES, "ship " + old.number(), "deleted: true", got));
            visit(old, dice);
        }

        private Result visit(Block visited, Random dice) {
            int kind = dice.nextInt(8);
            Block block = port.get(dice.nextInt(port.size()));
            Duration deadline = dice.nextInt(4) == 0 ? Duration.ofMillis(1 + dice.nextInt(200)) : Clerk.USUAL_DEADLINE;
            Event.Ended ended = clerk.run(TransactionOptions.labelled("VISIT"), deadline, calls -> {
                if (kind < 4) {
                    calls.get(visited, Block.NOTE);
                }
                if (kind > 1) {
                    calls.put(visited, Block.NOTE, "visited");
                    calls.add(visited, Step.TALLY, 1);
                }
                if (kind == 7) {
                    Job.REVISE_HEADER.run(calls, port, dice);
                } else if (kind != 0 && kind != 6) {
                    calls.add(block, Step.TALLY, 1);
                }
            });
            if (ended.reason().equals("DELETED")) {
                // Otherwise the next open of the name would give this share again.
                String got = "deleted: " + visited.share().isDeleted();
                recorder.add(new Event.Probed(Topic.OLD_HANDLES, "visit to " + visited.number(), "deleted: true", got));
            }
            return ended.result();
        }
    }
}
