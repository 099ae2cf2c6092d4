package dev.hawser.client.watch;

import dev.hawser.InDoubtException;
import dev.hawser.Share;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.client.view.View;
import dev.hawser.client.watch.QueryReads.Standing;
import dev.hawser.kernel.values.CollectionKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A snapshot that notes what a live query's block reads from it. If it is kept for longer, it is an ordinary one. */
final class Recording implements RawSnapshot {
    private final View snapshot;
    private final Map<String, Standing> standings = new HashMap<>();
    private final Map<String, ShareWriter> readsByShare = new LinkedHashMap<>();
    private final Thread owner = Thread.currentThread();
    private volatile boolean listedShares;
    private volatile boolean stopped;
    private volatile boolean readElsewhere;

    Recording(View snapshot) {
        this.snapshot = snapshot;
    }

    @Override
    public ShareReader reader(String share) {
        if (!isNoting() || !holds(share)) {
            return snapshot.reader(share);
        }
        return readsByShare.computeIfAbsent(
                share,
                name -> new ShareWriter(snapshot.reader(name), key -> {
                    throw new InDoubtException(name, CollectionKey.describe(key));
                }));
    }

    @Override
    public Object origin() {
        return snapshot.origin();
    }

    @Override
    public boolean holds(String share) {
        return isNoting() ? note(share) == Standing.HELD : snapshot.holds(share);
    }

    @Override
    public List<String> shares() {
        if (!stopped) {
            listedShares = true;
        }
        return snapshot.shares();
    }

    @Override
    public List<String> unavailableShares() {
        if (!stopped) {
            listedShares = true;
        }
        return snapshot.unavailableShares();
    }

    @Override
    public Share share(String name) {
        if (isNoting()) {
            note(name);
        }
        return snapshot.share(name);
    }

    @Override
    public long time() {
        return snapshot.time();
    }

    @Override
    public Duration age() {
        return snapshot.age();
    }

    private Standing note(String share) {
        return standings.computeIfAbsent(share, name -> Standing.of(name, snapshot));
    }

    private boolean isNoting() {
        if (!stopped && !owner.equals(Thread.currentThread())) {
            readElsewhere = true;
            return false;
        }
        return !stopped;
    }

    /** Returns what has been read. That keeps no copy of any share alive. */
    QueryReads stop() {
        stopped = true;
        readsByShare.replaceAll(
                (share, reads) -> reads.readsOn(ShareCopy.of(share, reads.base().generation(), Pages.EMPTY)));
        return new QueryReads(
                standings, readsByShare, listedShares ? QueryReads.listingOf(snapshot) : null, readElsewhere);
    }
}
