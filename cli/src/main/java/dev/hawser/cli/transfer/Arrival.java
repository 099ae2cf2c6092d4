package dev.hawser.cli.transfer;

import dev.hawser.cli.common.LeasedKeys;
import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** Changes those objects of a share that have a meaning only at the time and in the cluster that they come from. */
final class Arrival {
    private Arrival() {}

    static Pages without(LeasedKeys leased, Pages share) {
        return share.with(leased.keys().stream().<Change>map(Change.Delete::new).toList());
    }

    static Pages redirected(Pages share, UnaryOperator<Reference> redirect) {
        List<Change> changes = new ArrayList<>();
        InOrder.scan(share, KeyRange.ORDINARY, (key, object) -> {
            byte[] replaced = Reference.replaceAll(object, redirect);
            if (!Arrays.equals(replaced, object)) {
                changes.add(new Change.Put(key, replaced));
            }
        });
        return share.with(changes);
    }

    /**
     * Returns a queue with keys that no later append can overtake. It keeps its own if the cluster still has a part of it under those,
     * and none lies beyond the cluster's time.
     */
    static Pages queue(CollectionKey queue, Pages wanted, Pages held, long time) {
        KeyRange appended = Effects.appendsAfter(queue.prefix(), 0);
        if (wanted.firstIn(appended) == null
                || (wanted.firstIn(Effects.appendsAfter(queue.prefix(), time)) == null
                        && held.firstIn(appended) != null
                        && Item.objectsIn(held, queue.range()).allMatch(item -> Item.has(wanted, item)))) {
            return wanted;
        }
        List<Change> items = new ArrayList<>();
        InOrder.scan(
                wanted,
                queue.range(),
                (key, object) ->
                        items.add(new Change.Put(Effects.earlyAppendKey(queue.prefix(), items.size()), object)));
        return Pages.EMPTY.with(items);
    }
}
