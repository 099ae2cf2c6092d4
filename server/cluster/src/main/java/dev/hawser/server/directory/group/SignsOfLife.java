package dev.hawser.server.directory.group;

import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Tells which imports have fallen silent. While one has a session, its gateway keeps giving one of its shares a new revision. */
public final class SignsOfLife {
    private record Sign(long revision, long seenAtMicros) {}

    /** By filler. */
    private final Map<Long, Sign> signs = new TreeMap<>();

    private long seenRevision;

    /** Counts no time before now. */
    public void forget() {
        signs.clear();
        seenRevision = 0;
    }

    /** Returns the fillers that have been silent for too long, each with the revision of its last sign. It repeats each after as long again. */
    public Map<Long, Long> findSilent(Shares shares, Predicate<ShareEntry> isWatched, long nowMicros) {
        var now = new Sign(shares.revision(), nowMicros);
        if (shares.revision() != seenRevision) {
            shares.changedSince(seenRevision).filter(isWatched).forEach(share -> signs.put(share.filler(), now));
            seenRevision = shares.revision();
        }
        Map<Long, Long> silent = new TreeMap<>();
        new TreeMap<>(signs).forEach((filler, last) -> {
            if (nowMicros - last.seenAtMicros >= AbandonedImports.PATIENCE_MICROS) {
                signs.remove(filler);
                if (shares.filledBy(filler).findAny().isPresent()) {
                    signs.put(filler, now);
                    silent.put(filler, last.revision);
                }
            }
        });
        return silent;
    }
}
