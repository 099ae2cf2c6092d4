package dev.hawser.cli.transfer;

import dev.hawser.client.raw.KeyNames;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.LeaseNote;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides where the cluster has another value than an import. Any thread may use it. */
final class Conflicts {
    /** A list or a queue counts as one value. */
    enum Rule {
        REFUSE,
        KEEP,
        OVERWRITE
    }

    private final Rule rule;
    private final Set<Map.Entry<String, Key>> leasesLeftOut = ConcurrentHashMap.newKeySet();
    private volatile @Nullable String kept;

    Conflicts(Rule rule) {
        this.rule = rule;
    }

    Rule rule() {
        return rule;
    }

    /** Tells whether an object is to be written, given what the cluster has under its key. */
    private boolean isToWrite(String share, Change.Put put, byte @Nullable [] there) {
        return there == null || (!Arrays.equals(there, put.object()) && mayOverwrite(share, put.key()));
    }

    /** Tells the same of an entry of a map. An equal value under a lease is not the same, as it goes when that ends. */
    boolean isEntryToWrite(String share, Change.Put put, Function<Key, byte @Nullable []> held) {
        byte[] there = held.apply(put.key());
        if (there != null && KeyNames.KEYS.contains(put.key())) {
            // Neither note could be right for both, unless the parts have only been renamed.
            KeyOrders.require(share, put.key(), there, KeyNames.namesIn(put.object()));
            return false;
        }
        Key note = Arrays.equals(there, put.object()) ? LeaseNote.keyFor(put.key()) : null;
        return (note != null && held.apply(note) != null)
                ? mayOverwrite(share, put.key())
                : isToWrite(share, put, there);
    }

    /** Notes what the cluster has under the key of a leased entry, which replaces nothing. */
    void meetLease(String share, Change.Put entry, byte @Nullable [] there) {
        if (there == null || Arrays.equals(there, entry.object())) {
            leasesLeftOut.remove(Map.entry(share, entry.key()));
        } else {
            leasesLeftOut.add(Map.entry(share, entry.key()));
        }
    }

    /** Tells whether the other value at a key gives way, or throws if the load is refused for it. */
    boolean mayOverwrite(String share, Key key) {
        return switch (rule) {
            case REFUSE ->
                throw new IllegalStateException(
                        "The share '%s' already has something else at %s. Give --overwrite to take the file's values, or --keep-existing to keep the cluster's."
                                .formatted(share, CollectionKey.describe(key)));
            case OVERWRITE -> true;
            case KEEP -> {
                kept = CollectionKey.describe(key) + " in " + share;
                yield false;
            }
        };
    }

    List<String> describeLeftOut() {
        List<String> sentences = new ArrayList<>();
        if (!leasesLeftOut.isEmpty()) {
            sentences.add("%,d leased entries are left out, as the cluster has other values under their keys."
                    .formatted(leasesLeftOut.size()));
        }
        if (kept != null) {
            sentences.add("The cluster has kept values of its own, such as " + kept + ".");
        }
        return sentences;
    }
}
