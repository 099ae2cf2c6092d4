package dev.hawser.server.host.http;

import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.lookup.Selection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A request for a page of entries, among the keys that its kind of collection can have. */
record EntryScan(KeyRanges keys, int limit, boolean backwards, Function<Selection, CompletableFuture<Found>> fetch) {
    /** All that a range had at one moment. */
    record Found(KeyRange range, Pages objects) {}

    record Entry(Key key, Slice object) {}

    record Page(List<Entry> entries, @Nullable Key next) {}

    /** Collections of other kinds lie between the types of a map's keys, and are passed over. */
    CompletableFuture<Page> firstPage(@Nullable KeyRange within) {
        KeyRange range = narrow(within);
        if (range == null) {
            return CompletableFuture.completedFuture(new Page(List.of(), null));
        }
        Selection selection = select(range);
        return fetch.apply(selection).thenCompose(found -> {
            List<Entry> entries = entriesIn(found.objects);
            KeyRange after = selection.after(found.range);
            KeyRange rest = narrow(after);
            if (!entries.isEmpty()) {
                return CompletableFuture.completedFuture(
                        new Page(entries, rest == null ? null : backwards ? rest.to() : rest.from()));
            } else if (!backwards
                    && rest != null
                    && after != null
                    && rest.from().equals(after.from())) {
                // It ended before an entry in doubt. The keys before that may be filled while the doubt lasts.
                return fetch.apply(select(rest)).thenCompose(decided -> firstPage(range));
            }
            return firstPage(rest);
        });
    }

    private Selection select(KeyRange range) {
        return new Selection(range, limit, backwards);
    }

    private List<Entry> entriesIn(Pages objects) {
        List<Entry> entries = new ArrayList<>();
        for (KeyRange part : keys.toList()) {
            InOrder.scan(objects, part, (key, object) -> entries.add(new Entry(key, Slice.of(object))));
        }
        if (backwards) {
            Collections.reverse(entries);
        }
        return entries;
    }

    /** Returns the least range that has all those of the keys which lie in the given one, or null if none does. */
    private @Nullable KeyRange narrow(@Nullable KeyRange range) {
        List<KeyRange> parts = range == null ? List.of() : keys.within(range);
        return parts.isEmpty()
                ? null
                : new KeyRange(parts.get(0).from(), parts.get(parts.size() - 1).to());
    }
}
