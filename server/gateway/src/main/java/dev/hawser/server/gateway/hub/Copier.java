package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.server.peers.ToGroup.AskCopy;
import dev.hawser.server.peers.ToHub.CopyChunk;
import dev.hawser.server.shares.ShareObjects;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Pulls copies of shares from one group, a few at a time, so that a herd of opens cannot crowd out commits. The objects come from the replica
 * that feeds the hub. A follower says nothing if it cannot serve a copy, and the leader is then asked.
 */
final class Copier {
    private static final int REPEAT_TICKS = 3;
    private static final int MOST_AT_ONCE = 8;

    /** Each pull has one chunk on its way, so a long queue, as for a reader of all shares, gets more of them. */
    private static final int WAITING_SHARES_PER_PULL = 32;

    /**
     * Those further pulls must be earned by chunks that come this quickly. Otherwise many hubs together would fill the replica's link or its
     * table of copies, and would all keep beginning again.
     */
    private static final long QUICK_CHUNK_MICROS = 50_000;

    private static final int FIRST_PATIENCE_TICKS = 20;
    private static final int MAX_PATIENCE_TICKS = 80;

    /** For so long after a follower's silence all copies come from the leader. One of an earlier release never answers. */
    private static final int LEADER_ONLY_TICKS = 100;

    private final Loop loop;
    private final Loop copies;
    private final FeedSource source;
    private final CopyRoom room;
    private final Consumer<HeldShare> onLoaded;
    private final Consumer<HeldShare> onNoRoom;
    private final Deque<HeldShare> waiting = new ArrayDeque<>();
    private final List<Pull> pulls = new ArrayList<>();
    private int leaderOnlyTicks;
    private int longestQueue;
    private int earnedPulls;

    Copier(
            Loop loop,
            Loop copies,
            FeedSource source,
            CopyRoom room,
            Consumer<HeldShare> onLoaded,
            Consumer<HeldShare> onNoRoom) {
        this.loop = loop;
        this.copies = copies;
        this.source = source;
        this.room = room;
        this.onLoaded = onLoaded;
        this.onNoRoom = onNoRoom;
    }

    /** Returns about how much of the heap the copies take that have come in part. */
    long heldBytes() {
        return pulls.stream().mapToLong(pull -> pull.heldBytes).sum();
    }

    /** A share that needs no objects needs little, and views or turns wait for it, so it does not queue. */
    void pull(HeldShare share) {
        if (share.wanted() != AskCopy.Extent.OBJECTS) {
            pulls.removeIf(pull -> pull.share.equals(share));
            start(share);
        } else {
            waiting.add(share);
            startMore();
        }
    }

    /** Ends the pull of a copy that is answered otherwise than by chunks, and returns its share, or null if it is no longer wanted. */
    @Nullable
    HeldShare end(long copy) {
        for (Pull pull : pulls) {
            if (pull.copy == copy && !pull.share.isDiscarded()) {
                pulls.remove(pull);
                startMore();
                return pull.share;
            }
        }
        return null;
    }

    void take(CopyChunk chunk) {
        for (Pull pull : pulls) {
            if (pull.copy == chunk.copy() && pull.nextChunk == chunk.chunk() && !pull.isLoading) {
                pull.take(chunk);
                return;
            }
        }
    }

    /** Tells whether a request has long gone unanswered, as it does in a group that knows nothing of the share. */
    boolean isStalled() {
        return pulls.stream().anyMatch(pull -> pull.nextChunk == 0 && pull.waitedTicks >= FIRST_PATIENCE_TICKS);
    }

    void leaderChanged() {
        pulls.forEach(Pull::restart);
    }

    void tick() {
        leaderOnlyTicks = Math.max(0, leaderOnlyTicks - 1);
        pulls.forEach(Pull::tick);
        waiting.removeIf(HeldShare::isDiscarded);
        if (waiting.size() > 1) {
            putMostWantedFirst();
        }
        startMore();
    }

    /** Otherwise all who come after a reader of all shares would wait as long as it does. Lanes change the counts meanwhile, so each is read once. */
    private void putMostWantedFirst() {
        NavigableMap<Integer, List<HeldShare>> byHolders = waiting.stream()
                .collect(Collectors.groupingBy(share -> share.tap().holders(), TreeMap::new, Collectors.toList()));
        waiting.clear();
        byHolders.descendingMap().values().forEach(waiting::addAll);
    }

    void startMore() {
        pulls.removeIf(pull -> pull.share.isDiscarded());
        longestQueue = waiting.isEmpty() ? 0 : Math.max(longestQueue, waiting.size());
        earnedPulls = Math.min(earnedPulls, longestQueue / WAITING_SHARES_PER_PULL);
        while (pulls.size() < AskCopy.USUALLY_AT_ONCE + earnedPulls && !waiting.isEmpty()) {
            HeldShare share = waiting.remove();
            if (!share.isDiscarded()) {
                start(share);
            }
        }
    }

    private void start(HeldShare share) {
        var pull = new Pull(share);
        pulls.add(pull);
        pull.restart();
    }

    private final class Pull {
        final HeldShare share;
        long copy;
        int nextChunk;

        /** They belong to the loop for copies while a chunk is being loaded. */
        private ShareObjects objects = new ShareObjects();

        private int replica;
        private boolean isLoading;
        private long heldBytes;
        private long opening;
        private final NavigableMap<Key, Long> indexFromKey = new TreeMap<>();
        private long waitsSinceMicros;
        private int waitedTicks;
        private int patienceTicks = FIRST_PATIENCE_TICKS;

        Pull(HeldShare share) {
            this.share = share;
        }

        void restart() {
            copy = loop.random().nextLong();
            replica = share.wanted() == AskCopy.Extent.OBJECTS && leaderOnlyTicks == 0
                    ? source.current()
                    : FeedSource.LEADER;
            objects = new ShareObjects();
            isLoading = false;
            heldBytes = 0;
            indexFromKey.clear();
            nextChunk = 0;
            waitedTicks = 0;
            waitsSinceMicros = loop.nowMicros();
            ask();
        }

        void take(CopyChunk chunk) {
            if (nextChunk == 0 ? chunk.index() < share.firstIndex() : chunk.opening() != opening) {
                restart();
                return;
            }
            notePace(chunk);
            opening = chunk.opening();
            indexFromKey.put(chunk.from(), chunk.index());
            nextChunk++;
            waitedTicks = 0;
            isLoading = true;
            ShareObjects target = objects;
            long asked = copy;
            boolean isLast = chunk.last();
            copies.execute(() -> {
                target.load(chunk.data().reader());
                loop.execute(() -> {
                    // Meanwhile the leader may have changed, or the share may have gone.
                    if (copy == asked && !share.isDiscarded() && pulls.contains(this)) {
                        goOn(isLast);
                    }
                });
            });
        }

        /** A last chunk may be quick only because it is small. */
        private void notePace(CopyChunk chunk) {
            if (loop.nowMicros() - waitsSinceMicros > QUICK_CHUNK_MICROS) {
                earnedPulls = Math.max(0, earnedPulls - 1);
            } else if (!chunk.last()) {
                earnedPulls = Math.min(earnedPulls + 1, MOST_AT_ONCE - AskCopy.USUALLY_AT_ONCE);
            }
        }

        private void goOn(boolean isWhole) {
            isLoading = false;
            room.add(objects.heldBytes() - heldBytes);
            heldBytes = objects.heldBytes();
            if (heldBytes > 0 && room.isOverdrawn()) {
                room.add(-heldBytes);
                onNoRoom.accept(share);
                startMore();
                return;
            }
            if (!isWhole) {
                waitsSinceMicros = loop.nowMicros();
                ask();
                return;
            }
            pulls.remove(this);
            share.loaded(objects, indexFromKey, objects.lastWrite());
            onLoaded.accept(share);
            startMore();
        }

        /** A copy that has not begun is asked for at a steady pace, or opens would wait long after an outage had ended. */
        void tick() {
            if (isLoading) {
                return;
            }
            waitedTicks++;
            if (replica != FeedSource.LEADER
                    && waitedTicks >= (nextChunk == 0 || replica != source.current() ? REPEAT_TICKS : patienceTicks)) {
                // If the feed has left that follower too, its new source is asked next.
                leaderOnlyTicks = replica == source.current() ? LEADER_ONLY_TICKS : leaderOnlyTicks;
                restart();
            } else if (nextChunk > 0 && waitedTicks >= patienceTicks) {
                // A slow network may need longer for a chunk than it was given.
                patienceTicks = Math.min(2 * patienceTicks, MAX_PATIENCE_TICKS);
                restart();
            } else if (waitedTicks == REPEAT_TICKS || waitedTicks % (3 * REPEAT_TICKS) == 0) {
                ask();
            }
        }

        private void ask() {
            source.sendTo(
                    replica,
                    new AskCopy(
                            copy,
                            share.tap().share(),
                            share.tap().move(),
                            share.firstIndex(),
                            nextChunk,
                            share.wanted()));
        }
    }
}
