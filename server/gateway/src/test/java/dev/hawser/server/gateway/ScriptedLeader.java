package dev.hawser.server.gateway;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.commits.Digests;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.FeedEntries;
import dev.hawser.server.peers.FeedFilter;
import dev.hawser.server.peers.Seal;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToHub.Feed;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.shares.ShareCopy;
import dev.hawser.server.shares.ShareObjects;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Plays one group's leader. It serves the feed, copies and latest times by itself, and leaves commits, votes and turns
 * to the test.
 */
final class ScriptedLeader {
    private static final int CHUNK_BYTES = 200;

    final int group;

    /** Whether it announces itself and hears anything. */
    boolean up = true;

    /** Whether it hears the gateway. Without, it goes on announcing and feeding. */
    boolean hearing = true;

    /** Whether its feed gets through. Without, it still answers questions. */
    boolean feeding = true;

    boolean servingCopies = true;

    /** The era that its copies name. Its feed names 0. */
    long copyEra;

    /** The version of the set of stores that its votes name. */
    int storeSet = 1;

    /** Whether it answers orders for time rounds, and what those find. */
    boolean runsRounds = true;

    long learnedTime;

    /** How long its log takes for a batch. */
    long batchMicros = 0;

    /** Its batches get no later stamp than this, as if it lagged. */
    long highestStamp = Long.MAX_VALUE;

    private final Scene scene;
    private final List<ToGroup> received = new ArrayList<>();
    private final Map<Integer, ShareObjects> shares = new HashMap<>();
    private final TreeMap<Long, Step> feedByPreviousIndex = new TreeMap<>();
    private final Map<Long, FrozenCopy> copies = new HashMap<>();
    private final TreeMap<Long, Integer> sharesByProposal = new TreeMap<>();
    private int term = 1;
    private long index = 1;
    private long last = 1;
    private ClosedTimes closed = ClosedTimes.of(last, new TreeMap<>());
    private long sentIndex;
    private FeedFilter filter = new FeedFilter(0, List.of());

    private record Step(ClosedTimes closed, byte[] entries, List<Seal> seals) {}

    private record FrozenCopy(long index, List<byte[]> chunks) {}

    ScriptedLeader(Scene scene, int group) {
        this.scene = scene;
        this.group = group;
        scene.loop.every(Silence.SHIPPED.tickMicros(), this::announce);
        announce();
    }

    /** Returns the messages of a kind that have come since it was last asked for that kind. */
    <M extends ToGroup> List<M> take(Class<M> kind) {
        List<M> taken =
                received.stream().filter(kind::isInstance).map(kind::cast).toList();
        received.removeIf(kind::isInstance);
        return taken;
    }

    /** Commits changes to a share now, and returns the time. */
    long commit(ShareEntry share, Change... changes) {
        long time = prepare(share);
        decide(time, time, share, changes);
        return time;
    }

    /** Returns a proposal, which the share's closed time stays below until it is decided. */
    long prepare(ShareEntry share) {
        last = Math.max(last + 1, scene.clock.now());
        sharesByProposal.put(last, share.id());
        return last;
    }

    void decide(long proposal, long time, ShareEntry share, Change... changes) {
        sharesByProposal.remove(proposal);
        var encoded = new ByteWriter();
        for (Change change : changes) {
            change.write(encoded);
            objects(share.id()).apply(change, time);
        }
        var entries = new ByteWriter().writeVarint(share.id());
        new LogEntry(time, new TxId(0, group, index), encoded.toSlice()).write(entries);
        log(time, entries.toArray());
    }

    /** Ends a share in this group, for its first move. */
    void seal(ShareEntry share, ScriptedLeader target) {
        log(last + 1, new byte[0], new Seal(share.id(), 1, target.group, last));
    }

    void vote(Attempt attempt, Vote vote) {
        tell(new ToLane.Voted(idOf(attempt), group, vote, storeSet));
    }

    /** Returns the name by which groups know an attempt. Their part of it has its digest already. */
    AttemptId idOf(Attempt attempt) {
        return AttemptId.of(
                attempt.digest() != 0 ? attempt : attempt.withDigest(new Digests(scene.catalog).of(attempt)));
    }

    void tell(ToLane message) {
        scene.deliver(Mailbox.Kind.LANE, message);
        scene.settle();
    }

    void failOver() {
        term++;
        up = true;
        sentIndex = 0;
        copies.clear();
        announce();
    }

    /** Forgets the feed so far, so that a hub that has missed some of it must start afresh. */
    void forgetFeed() {
        feedByPreviousIndex.clear();
    }

    void receive(ToGroup message) {
        if (!up || !hearing) {
            return;
        }
        if (message instanceof ToGroup.Bundle bundle) {
            received.addAll(bundle.unpack(group));
            return;
        }
        received.add(message);
        if (message instanceof ToGroup.Follow follow) {
            follow(follow);
        } else if (message instanceof ToGroup.Want want) {
            afterBatch(want.time(), () -> {});
        } else if (message instanceof ToGroup.AskLatest ask) {
            afterBatch(0, () -> answerLatest(ask.poll()));
        } else if (message instanceof ToGroup.AskRound ask && runsRounds) {
            scene.deliver(Mailbox.Kind.LANE, new ToLane.RoundEnded(ask.request(), learnedTime, storeSet));
        } else if (message instanceof ToGroup.AskCopy ask && servingCopies) {
            copy(ask);
        }
    }

    private void afterBatch(long time, Runnable then) {
        long stamp = Math.min(highestStamp, Math.max(time, scene.clock.now()));
        scene.loop.schedule(batchMicros, () -> {
            log(stamp, new byte[0]);
            then.run();
        });
    }

    private void answerLatest(long round) {
        toHub(sharesByProposal.isEmpty() ? new ToHub.Latest(group, round, last) : new ToHub.Reached(group, round));
    }

    private void log(long time, byte[] entries, Seal... seals) {
        last = Math.max(last, time);
        var held = new TreeMap<Integer, Long>();
        sharesByProposal.forEach((proposal, share) -> held.putIfAbsent(share, proposal - 1));
        closed = ClosedTimes.of(last, held);
        feedByPreviousIndex.put(index, new Step(closed, entries, List.of(seals)));
        index++;
        sendFeed();
    }

    private void follow(ToGroup.Follow follow) {
        filter = follow.filter();
        toHub(new ToHub.FilterSet(group, filter.number()));
        if (follow.rewind() || follow.index() == 0 || sentIndex == 0) {
            sentIndex = follow.index() == 0 ? -1 : follow.index();
        }
        sendFeed();
    }

    private void sendFeed() {
        while (feeding && sentIndex != 0 && sentIndex < index) {
            Step next = feedByPreviousIndex.get(sentIndex);
            toHub(
                    next != null
                            ? new Feed(
                                    group,
                                    sentIndex,
                                    sentIndex + 1,
                                    filter.number(),
                                    next.closed,
                                    new FeedEntries(next.entries).passing(filter),
                                    next.seals,
                                    0,
                                    0)
                            : new ToHub.FeedStart(group, index, closed, 0, Bookmark.none(group)));
            sentIndex = next != null ? sentIndex + 1 : index;
        }
    }

    private void copy(ToGroup.AskCopy ask) {
        if (ask.extent() == ToGroup.AskCopy.Extent.NOTHING) {
            toHub(new ToHub.TailStart(group, ask.copy(), index, copyEra, last));
            return;
        }
        if (ask.extent() == ToGroup.AskCopy.Extent.SINCE_ARRIVAL) {
            toHub(new ToHub.Missed(group, ask.copy(), Slice.of(new byte[0])));
            return;
        }
        if (ask.chunk() == 0) {
            ShareCopy frozen = objects(ask.share()).freeze();
            List<byte[]> chunks = new ArrayList<>();
            frozen.chunks(CHUNK_BYTES).forEachRemaining(chunks::add);
            copies.putIfAbsent(ask.copy(), new FrozenCopy(index, chunks));
        }
        FrozenCopy copy = copies.get(ask.copy());
        if (copy != null) {
            boolean isLast = ask.chunk() == copy.chunks.size() - 1;
            toHub(new ToHub.CopyChunk(
                    group,
                    ask.copy(),
                    copy.index,
                    ask.chunk(),
                    isLast,
                    copy.index,
                    copyEra,
                    Key.EMPTY,
                    Slice.of(copy.chunks.get(ask.chunk()))));
        }
    }

    private ShareObjects objects(int share) {
        return shares.computeIfAbsent(share, unused -> new ShareObjects());
    }

    private void toHub(ToHub message) {
        if (up) {
            scene.deliver(Mailbox.Kind.HUB, message);
        }
    }

    private void announce() {
        if (up) {
            scene.paths.leaders().onLeading(group, 10 + term, term, 0);
        }
    }
}
