package dev.hawser.torture.promises;

import dev.hawser.Hawser;
import dev.hawser.InDoubtException;
import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.Transaction;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;

/** One number in each of several shares, which transactions raise together. */
record Tallies(List<Share> shares, String name) {
    /** Stands for a number that is in doubt. */
    static final long IN_DOUBT = -1;

    /** Reads every number, so that it takes marks, but raises it by an add, which shows if it is applied twice. */
    void raise(Transaction tx) {
        for (Share share : shares) {
            share.counter(name).get(tx);
            share.counter(name).add(tx, 1);
        }
    }

    List<Long> read(ReadContext context) {
        return shares.stream().map(share -> read(context, share)).toList();
    }

    private long read(ReadContext context, Share share) {
        try {
            return share.counter(name).get(context);
        } catch (InDoubtException doubt) {
            return IN_DOUBT;
        }
    }

    /** Returns the numbers of every snapshot that the process shows from now on. */
    List<List<Long>> watch(Hawser hawser) {
        List<List<Long>> shown = new CopyOnWriteArrayList<>();
        var unused = hawser.watch(ForkJoinPool.commonPool(), (snapshot, changes) -> {
            if (shares.stream().allMatch(share -> snapshot.holds(share.name()))) {
                shown.add(read(snapshot));
            }
        });
        return shown;
    }

    List<Long> all(long number) {
        return Collections.nCopies(shares.size(), number);
    }
}
