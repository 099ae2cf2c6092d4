package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.server.peers.ToGroup;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the replica that feeds the hub. That is a follower while the leader says that it is crowded, and otherwise the leader, since a
 * follower hears of a commit early only at the cost of more packets. All replicas have the same steps, so a change is a rewind and copies nothing.
 *
 * <p>A follower is judged only against the leader: it is left if the feed does not soon reach the time with which the leader has answered a
 * poll. A feed that is silent, or falls behind the clock, merely makes the hub ask early. Otherwise a pause of the leader, or a slow disk,
 * would send all hubs to it at once. It goes to another follower if there is one that it has not just left. One that is often a little late is left too, but never for the leader.
 */
final class FeedSource {
    static final int LEADER = 0;

    /** A crowded group has a step every few milliseconds, so a fifth of a tick is long. */
    private static final int PATIENCES_PER_TICK = 5;

    /** Each new trial of a follower that lags costs the gateway's views up to a tick, so the time between trials doubles. */
    private static final int FIRST_SHUN_TICKS = 5;

    private static final int LONGEST_SHUN_TICKS = 160;
    private static final int DISTRUST_TICKS = 100;

    /** For so long a new leader counts as crowded without saying so. It may be slow at first. */
    private static final int INHERITED_TICKS = 10;

    /** A follower counts as slow from about one late poll in twenty, among the last fifty. */
    private static final double SLOW_LATE_POLLS = 2.5;

    private static final int REMEMBERED_POLLS = 50;
    private static final int SLOW_TICKS = 300;

    private record Shun(int ticks, long untilMicros) {}

    /** The ways from this hub to one group's replicas. */
    interface Replicas {
        /** Returns the followers that could feed this hub, the best first. */
        List<Integer> followers();

        void sendToFollower(int server, ToGroup message);

        void sendToLeader(ToGroup message);

        /** Begins a poll without waiting for the next tick. */
        void askLatest();
    }

    private final Loop loop;
    private final long tickMicros;
    private final Replicas replicas;
    private final GroupProgress progress;
    private final Runnable rewind;
    private final Map<Integer, Shun> shuns = new HashMap<>();
    private final Map<Integer, Long> slowUntilMicros = new HashMap<>();
    private double latePolls;
    private int source = LEADER;
    private Timer watch = Timer.NONE;
    private Timer trial = Timer.NONE;
    private long fedAtMicros;
    private long askedAtMicros;
    private long answeredAtMicros;
    private long dueTime;

    FeedSource(Loop loop, long tickMicros, Replicas replicas, GroupProgress progress, Runnable rewind) {
        this.loop = loop;
        this.tickMicros = tickMicros;
        this.replicas = replicas;
        this.progress = progress;
        this.rewind = rewind;
    }

    int current() {
        return source;
    }

    void send(ToGroup message) {
        sendTo(source, message);
    }

    void sendTo(int replica, ToGroup message) {
        if (replica == LEADER) {
            replicas.sendToLeader(message);
        } else {
            replicas.sendToFollower(replica, message);
        }
    }

    /** Hears of a step with its time. One that is overdue, going by the leader's last answer, does not break a silence. */
    void onStep(long time) {
        long dueMicros = answeredAtMicros + (time - progress.latestTime()) + patienceMicros() / 4;
        fedAtMicros = Math.max(fedAtMicros, Math.min(loop.nowMicros(), dueMicros));
    }

    /** Hears that the leader has answered a poll. What has made that answer slow, such as a huge commit, delays the follower too. */
    void onLatest() {
        answeredAtMicros = loop.nowMicros();
        if (source != LEADER && (trial.equals(Timer.NONE) || progress.closed().last() >= dueTime)) {
            trial.cancel();
            dueTime = progress.latestTime();
            long restMicros = patienceMicros() / 2 + loop.nowMicros() - askedAtMicros;
            latePolls -= latePolls / REMEMBERED_POLLS;
            unlessFedWithin(patienceMicros() / 2, () -> {
                if (++latePolls > SLOW_LATE_POLLS) {
                    slowUntilMicros.put(source, loop.nowMicros() + SLOW_TICKS * tickMicros);
                }
                unlessFedWithin(restMicros, this::leave);
            });
        }
    }

    private void unlessFedWithin(long micros, Runnable action) {
        trial = loop.schedule(micros, () -> {
            trial = Timer.NONE;
            if (progress.closed().last() < dueTime) {
                action.run();
            }
        });
    }

    void tick() {
        askedAtMicros = loop.nowMicros();
        changeTo(wanted());
        tellLeader();
    }

    private int wanted() {
        return progress.prefersFollower(loop.nowMicros()) ? best() : LEADER;
    }

    private void tellLeader() {
        if (source != LEADER) {
            replicas.sendToLeader(new ToGroup.FedBy(source, progress.fed().index()));
        }
    }

    /**
     * Turns to a follower at once if the last leader was crowded. Its successor has the same load and a backlog, and would not get through
     * those if it had to feed all hubs until it had counted them. The caller rewinds the feed.
     */
    void leaderChanged() {
        if (progress.isCrowded(answeredAtMicros)) {
            progress.stayCrowdedUntil(loop.nowMicros() + INHERITED_TICKS * tickMicros);
        }
        askedAtMicros = loop.nowMicros();
        release(wanted());
        watchAnyFollower();
        tellLeader();
    }

    /** Lets go of any follower. The caller asks the leader for the feed, if it still wants that. */
    void reset() {
        release(LEADER);
    }

    private int best() {
        return replicas.followers().stream()
                .filter(follower ->
                        !shuns.containsKey(follower) || shuns.get(follower).untilMicros() <= loop.nowMicros())
                .min(Comparator.comparingLong(this::distrustMicros)
                        .thenComparing(
                                follower -> slowUntilMicros.getOrDefault(follower, Long.MIN_VALUE) > loop.nowMicros()))
                .orElse(LEADER);
    }

    /** Returns for how much longer any other follower is preferred. A host withholds processors for many seconds on end. */
    private long distrustMicros(int follower) {
        Shun shun = shuns.get(follower);
        return shun == null ? 0 : Math.max(0, shun.untilMicros() + DISTRUST_TICKS * tickMicros - loop.nowMicros());
    }

    private void leave() {
        Shun last = shuns.get(source);
        boolean isRelapse = last != null && loop.nowMicros() < last.untilMicros() + last.ticks() * tickMicros;
        int ticks = last != null && isRelapse ? Math.min(2 * last.ticks(), LONGEST_SHUN_TICKS) : FIRST_SHUN_TICKS;
        shuns.put(source, new Shun(ticks, loop.nowMicros() + ticks * tickMicros));
        changeTo(wanted());
        tellLeader();
    }

    private void changeTo(int next) {
        if (next != source) {
            release(next);
            rewind.run();
            watchAnyFollower();
        }
    }

    private void watchAnyFollower() {
        if (source != LEADER) {
            fedAtMicros = loop.nowMicros();
            watchForSilence();
        }
    }

    private void release(int next) {
        watch.cancel();
        trial.cancel();
        trial = Timer.NONE;
        if (source != LEADER && source != next) {
            replicas.sendToFollower(
                    source, new ToGroup.FedBy(next, progress.fed().index()));
        }
        source = next;
        progress.setFollower(next);
        latePolls = 0;
    }

    private void watchForSilence() {
        long leftMicros = fedAtMicros + patienceMicros() / 2 - loop.nowMicros();
        if (leftMicros <= 0) {
            askedAtMicros = loop.nowMicros();
            replicas.askLatest();
        }
        watch = loop.schedule(leftMicros > 0 ? leftMicros : 2 * patienceMicros(), this::watchForSilence);
    }

    private long patienceMicros() {
        return tickMicros / PATIENCES_PER_TICK;
    }
}
