package dev.hawser.server.peers;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.StoreSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One asker's time rounds, on its loop. The asker is a group's leader, or a lane while the cluster is of version 10.
 *
 * <p>In a <em>time round</em> it tells the keepers a time, and each answers with the highest that it has been told. The round ends when a
 * majority of them have answered. A commit is confirmed only after a round has told them its time. An attempt is decided only after a
 * round that began after its call did, and must get a later time than that round has brought. Two majorities have a keeper in common, so a
 * call that begins after another has returned gets the later time, whatever the clocks say. No other group takes part, so one that is
 * slow, is lost or changes its leader delays nobody else.
 *
 * <p>A round that is short of answers asks the missing keepers by way of those that have answered, and later rounds keep to a way that has
 * worked. So an asker has a majority whenever any keeper that it reaches has one, however badly its own server is connected.
 *
 * <p>A round never gives up, so nothing commits while half of the keepers are away. With one data group there are no rounds: see {@link
 * StoreSet}.
 *
 * <p>A keeper may answer a round, lose its disk, and catch up from others which that round has yet to reach. Those then have a new
 * <em>epoch</em>, and an asker that hears of one begins its rounds afresh, so that the forgotten answer does not count.
 *
 * <p>A round serves all who were waiting when it began. An answer to it is also one to every earlier round. Keepers that are asked too
 * often have the askers leave a <em>gap</em> between their rounds, so that each serves more.
 */
public final class KeeperRounds {
    /** Rounds overlap only where they are slow, so that a busy asker sends no more of them than it would on a fast network. */
    private static final long OVERLAP_GAP_MICROS = 1_000;

    private static final int MAX_UNDER_WAY = 8;

    /** An idle asker has a round this often, so that it knows whether it has a majority before a call needs one. */
    private static final int IDLE_TICKS = 10;

    private final int number;
    private final Loop loop;
    private final Courier courier;
    private final ClusterClock clock;
    private final Roster roster;
    private final Silence silence;
    private final Asker asker;
    /** Those that no round serves yet. */
    private final Set<Waiter> waiting = new LinkedHashSet<>();

    private final Deque<Round> underWay = new ArrayDeque<>();
    private final Map<Integer, Keeper> keepersById = new HashMap<>();

    private long lastNumber;
    /** The time that the latest round tells. It never falls, as an answer counts for earlier rounds too. */
    private long asked;
    /** The highest time that it has told, or has been answered. */
    private long highest;
    /** The last round to end, in that version of the set of stores. */
    private Round ended = new Round(0, 0, 0, 0, Set.of());

    private int toldIn;

    /** For how long no round has ended, while one was under way. It is counted in ticks, so that after a pause nobody is blamed. */
    private long shortMicros;

    /** It starts high, so that a new leader learns the keepers' epochs at once. */
    private long idleMicros = Long.MAX_VALUE / 2;

    private boolean lacksMajority;
    private int searches;
    private long gapMicros;
    private long lastBeganAt;
    private boolean askedSinceTick;
    private Timer start = Timer.NONE;
    private long startTime = Long.MAX_VALUE;

    /** What the rounds need of whoever runs them. */
    public interface Asker {
        /** No round ends in an older version of the set of stores, and what was told in one is told again. */
        int oldestStoreSet();

        /** Returns a time that may be told at once, even if the clock has not reached it. */
        default long decidedTime() {
            return 0;
        }

        /** Returns how long after the last round one that only learns may begin. */
        default long leastGapMicros() {
            return 0;
        }

        /** Returns the number of the latest batch that it has proposed. */
        default long latestBatch() {
            return 0;
        }
    }

    /** Hears what a round has found. */
    public interface Learner {
        /**
         * Takes a time that no commit which had been confirmed before the round lies above.
         *
         * @param storeSet the version of the set of stores in which the round has ended
         */
        void onLearned(long time, int storeSet);
    }

    private record Round(long number, long beganAt, long time, long latestBatch, Set<Waiter> waiters) {
        /** A keeper that loses its disk gets back only what the logs have. So a round does not vouch for a batch that came after it. */
        boolean tells(long wanted, long batch) {
            return wanted <= time && batch <= latestBatch;
        }
    }

    /** The rounds that one keeper has been asked about, and has answered. */
    private static final class Keeper {
        /** Their number is limited, as a slow keeper would else be sent questions as fast as the others answer. */
        final Deque<Round> unanswered = new ArrayDeque<>();

        /** The other keepers that its last answer came through, the nearest first. */
        List<Integer> through = List.of();

        long answered;
        int epoch;
        int countsIn;
        int gapMicros;
    }

    /** Waits for the end of a round that tells the time, or a later one. */
    private final class Waiter implements Timer {
        final long time;
        final Learner task;
        final boolean isUrgent;
        Set<Waiter> among = waiting;

        Waiter(long time, boolean isUrgent, Learner task) {
            this.isUrgent = isUrgent;
            this.time = time;
            this.task = task;
        }

        /** Telling a proposal's headroom early would make cluster time run fast. */
        long tellableAt() {
            return time <= asker.decidedTime() ? 0 : time;
        }

        long dueAt() {
            long gap = isUrgent ? 0 : Math.max(gapMicros, time == 0 ? asker.leastGapMicros() : 0);
            return gap == 0 ? tellableAt() : Math.max(tellableAt(), lastBeganAt + gap);
        }

        void join(Set<Waiter> waiters) {
            among.remove(this);
            among = waiters;
            among.add(this);
        }

        @Override
        public void cancel() {
            among.remove(this);
        }
    }

    /** Takes the number by which {@link ToServer.AskTime} names the asker. */
    public KeeperRounds(
            int number, Loop loop, Courier courier, ClusterClock clock, Roster roster, Silence silence, Asker asker) {
        this.number = number;
        this.loop = loop;
        this.courier = courier;
        this.clock = clock;
        this.roster = roster;
        this.silence = silence;
        this.asker = asker;
    }

    /** Tells whether rounds have been short of answers for longer than a failover takes. */
    public boolean lacksMajority() {
        return lacksMajority;
    }

    public boolean areNeeded() {
        StoreSet set = roster.storeSet();
        return set.needsRounds() || set.version() < asker.oldestStoreSet();
    }

    /**
     * Finds a time that no commit which has been confirmed by now, at any gateway, lies above. It may answer within the call.
     *
     * @param isUrgent whether to disregard the gap
     */
    public Timer learn(boolean isUrgent, Learner then) {
        return awaitNewRoundIfNeeded(new Waiter(0, isUrgent, then));
    }

    /** Does the same in a round that tells the time. */
    public Timer tellAfresh(long time, Learner then) {
        noteClockOf(time);
        return awaitNewRoundIfNeeded(new Waiter(time, false, then));
    }

    /**
     * Runs the task, perhaps within this call, once whatever begins later must get a higher time than this.
     *
     * @param batch the asker's batch that has the time, or a later one that it has begun
     */
    public Timer tell(long time, long batch, Runnable task) {
        if ((ended.tells(time, batch) && toldIn >= asker.oldestStoreSet()) || !areNeeded()) {
            task.run();
            return Timer.NONE;
        }
        noteClockOf(time);
        var waiter = new Waiter(time, false, (learned, version) -> task.run());
        for (Round round : underWay) {
            if (round.tells(time, batch)) {
                waiter.join(round.waiters);
                return waiter;
            }
        }
        return awaitNewRound(waiter);
    }

    /** A time within a proposal's headroom is waited for. One beyond that is news of a faster clock. */
    private void noteClockOf(long time) {
        if (time > clock.running() + ClusterClock.MAX_HEADROOM_MICROS) {
            clock.observe(time);
        }
    }

    private Timer awaitNewRoundIfNeeded(Waiter waiter) {
        StoreSet set = roster.storeSet();
        if (set.needsRounds() || set.version() < asker.oldestStoreSet()) {
            return awaitNewRound(waiter);
        }
        waiter.task.onLearned(0, set.version());
        return Timer.NONE;
    }

    private Timer awaitNewRound(Waiter waiter) {
        waiter.join(waiting);
        startAt(waiter.dueAt());
        return waiter;
    }

    /** Has a round begin when the clock has reached the time, and after the rest of this pass of the loop. */
    private void startAt(long time) {
        long due = underWay.isEmpty() ? time : Math.max(time, underWay.getLast().beganAt + OVERLAP_GAP_MICROS);
        if (due < startTime && underWay.size() < MAX_UNDER_WAY) {
            startTime = due;
            start.cancel();
            start = loop.schedule(Math.max(0, due - clock.running()), this::begin);
        }
    }

    private void startForThoseWaiting() {
        waiting.stream().mapToLong(Waiter::dueAt).min().ifPresent(this::startAt);
    }

    private void begin() {
        start.cancel();
        startTime = Long.MAX_VALUE;
        if (lastNumber == 0) {
            // An answer meant for an earlier term or run must not pass for one to a new round.
            lastNumber = loop.random().nextLong(1, 1L << 62);
        }
        long now = clock.running();
        Set<Waiter> due = new LinkedHashSet<>();
        for (Waiter waiter : List.copyOf(waiting)) {
            if (waiter.tellableAt() <= now) {
                asked = Math.max(asked, waiter.time);
                waiter.join(due);
            }
        }
        var round = new Round(++lastNumber, now, asked, asker.latestBatch(), due);
        highest = Math.max(highest, asked);
        lastBeganAt = now;
        underWay.add(round);
        askedSinceTick = true;
        idleMicros = 0;
        roster.storeSet().asked().forEach(keeper -> ask(keeper, round));
        startForThoseWaiting();
    }

    private void ask(int id, Round round) {
        Keeper keeper = keeper(id);
        if (keeper.answered < round.number && keeper.unanswered.size() < MAX_UNDER_WAY) {
            keeper.unanswered.add(round);
            courier.send(Mailbox.ofServer(id), questionOf(round));
            if (!keeper.through.isEmpty()) {
                askThrough(keeper.through, id, round);
            }
        }
    }

    private ToServer.AskTime questionOf(Round round) {
        return new ToServer.AskTime(number, round.number, round.time);
    }

    private void askThrough(List<Integer> others, int id, Round round) {
        List<Integer> way = new ArrayList<>(List.of(courier.self()));
        way.addAll(others);
        way.add(id);
        courier.send(Mailbox.ofServer(others.get(0)), new ToServer.AskTimeVia(way, questionOf(round)));
    }

    /** Asks the missing keepers by way of one of the others, and of another one the next time. */
    private void searchFor(Collection<Integer> missing) {
        List<Integer> heard = roster.storeSet().asked().stream()
                .filter(id -> id != courier.self() && !missing.contains(id))
                .toList();
        if (heard.isEmpty()) {
            return;
        }
        int last = heard.get(Math.floorMod(searches++, heard.size()));
        List<Integer> others = new ArrayList<>(keeper(last).through);
        others.add(last);
        for (int id : missing) {
            if (id != courier.self() && !others.contains(id)) {
                askThrough(others, id, underWay.getLast());
            }
        }
    }

    /** Takes an answer, with the way from this server to the keeper that has given it. */
    public void take(List<Integer> way, ToLane.TimeKept answer) {
        int id = way.get(way.size() - 1);
        Keeper keeper = keeper(id);
        if (way.size() == 2) {
            keeper.through = List.of();
        } else if (answer.round() > keeper.answered) {
            keeper.through = way.subList(1, way.size() - 1);
        }
        clock.observe(answer.time() - ClusterClock.MAX_HEADROOM_MICROS);
        highest = Math.max(highest, answer.time());
        if (answer.round() > lastNumber || answer.round() < keeper.answered) {
            return;
        }
        boolean isNewEpoch = answer.epoch() != keeper.epoch;
        keeper.epoch = answer.epoch();
        keeper.countsIn = answer.countsIn();
        keeper.gapMicros = answer.gapMicros();
        keeper.answered = answer.round();
        keeper.unanswered.removeIf(round -> round.number <= keeper.answered);
        if (isNewEpoch && !underWay.isEmpty()) {
            beginAfresh();
            return;
        }
        endAnswered();
        if (!underWay.isEmpty() && keeper.unanswered.stream().noneMatch(round -> round.number == lastNumber)) {
            ask(id, underWay.getLast());
        }
    }

    private void beginAfresh() {
        underWay.forEach(round -> List.copyOf(round.waiters).forEach(waiter -> waiter.join(waiting)));
        underWay.clear();
        begin();
    }

    private Keeper keeper(int id) {
        return keepersById.computeIfAbsent(id, unused -> new Keeper());
    }

    private boolean countsFor(Round round, int id, StoreSet set) {
        Keeper keeper = keeper(id);
        return keeper.answered >= round.number
                && (keeper.countsIn == ToLane.TimeKept.EVERY_VERSION || keeper.countsIn == set.version());
    }

    private void endAnswered() {
        StoreSet set = roster.storeSet();
        while (!underWay.isEmpty() && set.version() >= asker.oldestStoreSet()) {
            Round round = underWay.element();
            if (set.needsRounds() && !set.hasMajority(id -> countsFor(round, id, set))) {
                return;
            }
            underWay.remove();
            ended = round;
            toldIn = set.version();
            shortMicros = 0;
            lacksMajority = false;
            gapMicros = meanGapMicrosIn(round);
            startForThoseWaiting();
            long learned = Math.max(highest, set.carriedTime());
            for (Waiter waiter : List.copyOf(round.waiters)) {
                // One task may cancel another.
                if (round.waiters.remove(waiter)) {
                    waiter.task.onLearned(learned, set.version());
                }
            }
        }
    }

    private long meanGapMicrosIn(Round round) {
        long sum = 0;
        int answers = 0;
        for (Keeper keeper : keepersById.values()) {
            if (keeper.answered >= round.number) {
                sum += keeper.gapMicros;
                answers++;
            }
        }
        return sum / Math.max(1, answers);
    }

    /** Repeats what may be lost. An asker that probes has a round now and then while it is idle. */
    public void tick(long tickMicros, boolean probes) {
        // The oldest question to each keeper counts as lost, which makes room for another.
        keepersById.values().forEach(keeper -> keeper.unanswered.poll());
        endAnswered();
        StoreSet set = roster.storeSet();
        if (underWay.isEmpty()) {
            idleMicros += tickMicros;
            if (probes && idleMicros >= silence.microsOf(IDLE_TICKS) && set.needsRounds()) {
                begin();
            }
            return;
        }
        shortMicros += tickMicros;
        lacksMajority = shortMicros >= silence.unreachableMicros();
        if (shortMicros >= silence.repeatMicros()) {
            long oldest = underWay.element().number;
            searchFor(set.asked().stream()
                    .filter(id -> keeper(id).answered < oldest)
                    .toList());
            // A keeper that has answered may count only by now, and does not answer a round twice.
            if (set.asked().stream()
                    .anyMatch(id -> keeper(id).answered == lastNumber && !countsFor(underWay.getLast(), id, set))) {
                beginAfresh();
            }
        }
        if (!askedSinceTick) {
            set.asked().forEach(keeper -> ask(keeper, underWay.getLast()));
        }
        askedSinceTick = false;
    }
}
