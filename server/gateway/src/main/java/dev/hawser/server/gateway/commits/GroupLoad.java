package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.runtime.Growth;
import dev.hawser.kernel.runtime.RecentRate;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.runtime.WaitForecast;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The attempts on which one lane awaits one group's vote. They are a queue, which refuses by the same {@link WaitForecast} as the
 * queues in a process.
 *
 * <p>The group is sent only a <i>window</i> of them, which is enough to keep it busy. The rest are held back here, where they cost its leader
 * nothing, and do not stand in the way of the questions by which gateways stay in touch with it.
 *
 * <p>Processes are asked to send less long before that rule refuses anything. It is for those that don't, and for crowds of which each sends little.
 */
final class GroupLoad {
    /** The deadline that the rule is given, which is the libraries' default. An attempt comes without its own. */
    private static final int DEADLINE_TICKS = 100;

    /** A new leader, whose code is not yet optimised, is up to speed sooner. */
    private static final int SLOW_SPELL_TICKS = 65;

    /** It is sent what it gets through in so long, which keeps it busy even from another continent. */
    private static final int WINDOW_TICKS = 3;

    /** It is always given so many, as it may not have shown yet what it gets through. */
    private static final int LEAST_AWAITED = 256;

    /** A vote may take so many times as long as usual. */
    private static final int VOTES_OF_MARGIN = 3;

    final int group;

    /** The loads of an attempt that has no other group. */
    final GroupLoad[] alone = {this};

    private final Silence silence;
    private final RecentRate rate;
    private final WaitForecast forecast;
    private final Growth growth;
    private final Map<InFlight, Runnable> heldBack = new LinkedHashMap<>();

    /** The attempts that have been let through to the group, and have no verdict yet. */
    private int letThrough;

    /** Whether it has grown for a whole slow spell. What it has taken stays, so it takes no more until the next tick. */
    private boolean isGrowing;

    private int awaited;
    private long usualMicros;
    private long newestAnsweredMicros = Long.MIN_VALUE;

    GroupLoad(int group, long nowMicros, Silence silence) {
        this.group = group;
        this.silence = silence;
        forecast = new WaitForecast(silence.microsOf(SLOW_SPELL_TICKS), nowMicros);
        growth = new Growth(silence.microsOf(SLOW_SPELL_TICKS), silence.microsOf(DEADLINE_TICKS));
        rate = new RecentRate(silence.microsOf(SLOW_SPELL_TICKS), nowMicros);
    }

    int awaited() {
        return awaited;
    }

    void asked() {
        awaited++;
    }

    void voted(long askedAtMicros, long nowMicros) {
        awaited--;
        rate.onServed();
        forecast.onServed();
        growth.onServed();
        newestAnsweredMicros = Math.max(newestAnsweredMicros, askedAtMicros);
        usualMicros += (nowMicros - askedAtMicros - usualMicros) / 8;
    }

    void abandoned() {
        awaited--;
    }

    boolean isFull(long nowMicros) {
        long deadlineMicros = silence.microsOf(DEADLINE_TICKS);
        boolean isFull = !heldBack.isEmpty()
                && forecast.shortestDeadlineMicros(awaited + heldBack.size(), nowMicros) > deadlineMicros;
        if (isFull) {
            forecast.onRefused(deadlineMicros, nowMicros);
        }
        return isFull || (isGrowing && !heldBack.isEmpty());
    }

    boolean hasRoom() {
        return letThrough < Math.max(LEAST_AWAITED, rate.servedIn(silence.microsOf(WINDOW_TICKS)));
    }

    void onLetThrough() {
        letThrough++;
    }

    /** Keeps an attempt here, and runs the task once there is room. */
    void holdBack(InFlight flight, Runnable goOn) {
        heldBack.put(flight, goOn);
    }

    /** Tells whether an attempt could hardly get its verdict by the deadline any more. Once sent, it would end as unknown. */
    boolean isTooLateFor(long deadlineMicros, long nowMicros) {
        return nowMicros + silence.repeatMicros() + VOTES_OF_MARGIN * usualMicros >= deadlineMicros;
    }

    /** Hears that an attempt has ended, and tells whether any is held back. */
    boolean forgetAndHoldsBack(InFlight flight) {
        letThrough -= flight.isLetThrough ? 1 : 0;
        if (!heldBack.isEmpty()) {
            heldBack.remove(flight);
        }
        return !heldBack.isEmpty();
    }

    void fillRoom() {
        while (hasRoom() && !heldBack.isEmpty()) {
            Iterator<Runnable> oldest = heldBack.values().iterator();
            Runnable goOn = oldest.next();
            oldest.remove();
            goOn.run();
        }
    }

    /** Tells whether the group has voted on anything that it was first asked after the time. */
    boolean hasAnsweredSince(long micros) {
        return newestAnsweredMicros > micros;
    }

    /** Returns how long votes have taken lately. */
    long usualMicros() {
        return usualMicros;
    }

    void tick(long nowMicros) {
        rate.advance(nowMicros);
        forecast.advance(nowMicros, heldBack.isEmpty());
        growth.advance(nowMicros, awaited + heldBack.size());
        isGrowing = growth.waitMicrosIfToBeCut(nowMicros, false) > 0;
    }
}
