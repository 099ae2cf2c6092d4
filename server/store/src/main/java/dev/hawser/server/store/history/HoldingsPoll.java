package dev.hawser.server.store.history;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Lineage;
import dev.hawser.server.peers.Coverage;
import dev.hawser.server.peers.GroupCoverage;
import dev.hawser.server.peers.HistorySources;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.server.peers.ToHistory.Holdings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;

/**
 * Asks all stores, this one too, what they have, while anybody here needs to know. An answer counts as of the moment of its question, so
 * one that was delayed never passes for news. It belongs to the history's loop, unless a method says otherwise.
 */
final class HoldingsPoll {
    private static final int PERIOD_TICKS = 5;

    private final Loop loop;
    private final Paths paths;
    private final Catalog catalog;
    private final BiConsumer<Mailbox, ToHistory> send;
    private final Map<Integer, Holdings> latest = new ConcurrentSkipListMap<>();

    /** A question's number is its time plus this, so that an answer to an earlier run is not taken. */
    private final long offset;

    private long dueMicros = Long.MIN_VALUE;
    private volatile long hurriedUntilMicros = Long.MIN_VALUE;

    HoldingsPoll(Loop loop, Paths paths, Catalog catalog, BiConsumer<Mailbox, ToHistory> send) {
        this.loop = loop;
        this.paths = paths;
        this.catalog = catalog;
        this.send = send;
        offset = loop.random().nextLong();
    }

    /** Any thread may ask. */
    Lineage lineage() {
        return catalog.lineage();
    }

    /** Says that a planned change is waiting. Any thread may call it. */
    void hurry() {
        hurriedUntilMicros = loop.nowMicros() + paths.silence().downMicros();
    }

    void askAtOnce() {
        dueMicros = Long.MIN_VALUE;
    }

    void tick(boolean isNeeded) {
        long now = loop.nowMicros();
        boolean isHurried = now < hurriedUntilMicros;
        if ((isHurried || (isNeeded && now >= dueMicros)) && catalog.layout() != null) {
            dueMicros = now + paths.silence().microsOf(PERIOD_TICKS);
            var question = new ToHistory.AskHoldings(now + offset, isHurried);
            HistorySources.of(1, catalog.layout(), paths)
                    .forEach(store -> send.accept(ToHistory.ofStore(store), question));
        }
    }

    void take(int store, Holdings answer) {
        if (askedAtMicros(answer) <= loop.nowMicros()) {
            latest.merge(store, answer, (old, next) -> askedAtMicros(next) > askedAtMicros(old) ? next : old);
        }
    }

    /** Returns, by store, the last answers to the questions since a time. Any thread may ask. */
    Map<Integer, Holdings> since(long micros) {
        Map<Integer, Holdings> answers = new TreeMap<>();
        latest.forEach(answers::put);
        answers.values().removeIf(answer -> askedAtMicros(answer) < micros);
        return answers;
    }

    /** Does the same, but leaves out the stores that have fallen silent. */
    Map<Integer, Holdings> currentSince(long micros) {
        return since(Math.max(micros, loop.nowMicros() - paths.silence().patienceMicros()));
    }

    static GroupCoverage coverageOf(int group, List<Integer> holders, Map<Integer, Holdings> answers) {
        Map<Integer, Coverage> byStore = new TreeMap<>();
        answers.forEach((store, answer) -> byStore.put(store, answer.of(group)));
        return new GroupCoverage(holders, byStore);
    }

    private long askedAtMicros(Holdings answer) {
        return answer.request() - offset;
    }
}
