package dev.hawser.server.host.http;

import dev.hawser.client.collections.ObjectVersions;
import dev.hawser.client.raw.KeyTypeCheck;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.server.json.JsonEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The versions that a commit requires. A small request can name gigabytes, so the objects are only looked at as they pass, and the library
 * keeps only the first that differs.
 */
final class Conditions {
    private record Condition(JsonEntry place, @Nullable String version) {}

    private final List<Condition> all = new ArrayList<>();
    private volatile @Nullable Condition suspect;

    void add(JsonEntry place, @Nullable String version) {
        all.add(new Condition(place, version));
    }

    int count() {
        return all.size();
    }

    /** Dooms the run unless all hold. */
    void check(CommitRun run) {
        var refuted = new AtomicReference<@Nullable Condition>();
        Condition first = suspect;
        if (first == null || holds(first, run, refuted)) {
            var unused = all.stream().allMatch(condition -> holds(condition, run, refuted));
        }
    }

    private boolean holds(Condition condition, CommitRun run, AtomicReference<@Nullable Condition> refuted) {
        ShareWriter share = run.share(condition.place.share());
        Key key = Objects.requireNonNull(condition.place.key());
        new KeyTypeCheck(Objects.requireNonNull(condition.place.collection())).toWrite(share);
        boolean holds = share.passes(key, object -> {
            if (Objects.equals(ObjectVersions.of(object), condition.version)) {
                return true;
            }
            refuted.compareAndSet(null, condition);
            suspect = refuted.get();
            return run.hasEnded() && !condition.equals(suspect);
        });
        if (!holds) {
            run.failAsStale(share, key);
        }
        return holds;
    }
}
