package dev.hawser.cli.transfer;

import dev.hawser.cli.common.LeasedKeys;
import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.LeaseNote;
import dev.hawser.kernel.values.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A share's objects as they are to be loaded. It changes those that have a meaning only at the time and in the cluster that they come from.
 *
 * @param objects has the leased entries, but not their notes
 */
record Arrival(Pages objects, LeasedKeys leased) {
    /** Without a redirect, references stay as they are. */
    static Arrival of(Pages share, @Nullable UnaryOperator<Reference> redirect) {
        LeasedKeys leased = LeasedKeys.in(share);
        Pages objects = share.with(leased.keys().stream()
                .filter(LeaseNote.KEYS::contains)
                .<Change>map(Change.Delete::new)
                .toList());
        return new Arrival(withEarlyQueues(redirect == null ? objects : redirected(objects, redirect)), leased);
    }

    private static Pages redirected(Pages share, UnaryOperator<Reference> redirect) {
        List<Change> changes = new ArrayList<>();
        InOrder.scan(share, KeyRange.ORDINARY, (key, object) -> {
            byte[] replaced = Reference.replaceAll(object, redirect);
            if (!Arrays.equals(replaced, object)) {
                changes.add(new Change.Put(key, replaced));
            }
        });
        return share.with(changes);
    }

    /** Gives the items of queues keys that no later append can overtake. */
    private static Pages withEarlyQueues(Pages share) {
        List<Change> deletions = new ArrayList<>();
        List<Change> puts = new ArrayList<>();
        for (Key key = share.firstIn(KeyRange.ORDINARY); key != null; ) {
            CollectionKey queue = CollectionKey.owning(key);
            KeyRange range = InOrder.rangeOf(queue, key);
            if (queue != null
                    && queue.kind() == CollectionKind.QUEUE
                    && share.firstIn(Effects.appendsAfter(queue.prefix(), 0)) != null) {
                int first = puts.size();
                InOrder.scan(share, range, (item, object) -> {
                    deletions.add(new Change.Delete(item));
                    puts.add(new Change.Put(Effects.earlyAppendKey(queue.prefix(), puts.size() - first), object));
                });
            }
            key = share.firstIn(new KeyRange(range.to(), Key.RESERVED));
        }
        return share.with(deletions).with(puts);
    }
}
