package dev.hawser.server.host.http;

import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKey;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Makes one request's puts so that they drop no stored field, by the rule of {@link LostFields}. A leader can guard only an object's own
 * fields. So a put stays blind if it names all of those and has no nested record, and otherwise counts as a read of its key.
 */
final class GuardedPuts {
    private record Place(String share, Key key) {}

    private final LostFields lostFields;
    private final Set<Place> withUnnamedFields = ConcurrentHashMap.newKeySet();

    // The library keeps each object that makes a run repeat, and a small request can replace gigabytes. One of each
    // kind is enough.
    private final AtomicReference<@Nullable Place> firstLosing = new AtomicReference<>();
    private final AtomicReference<@Nullable Place> firstUnnamed = new AtomicReference<>();

    private volatile boolean isDoomed;

    /** Takes all values of the request. */
    GuardedPuts(List<byte[]> sent) {
        lostFields = new LostFields(sent);
    }

    void startRun() {
        firstLosing.set(null);
        firstUnnamed.set(null);
        isDoomed = false;
    }

    /** Such a run writes nothing. Its script must hear that what it read is stale, and not that it lacks a newer field. */
    void onFalseGuard() {
        isDoomed = true;
    }

    void put(ShareWriter share, Key key, byte[] object) {
        boolean isNested = LostFields.hasNestedRecord(object);
        if (isDoomed || !share.writesTo(key).isEmpty() || !(isNested || LostFields.isRecord(object))) {
            share.write(new Change.Put(key, object));
            return;
        }
        var place = new Place(share.base().name(), key);
        var blind = new Write.Replace(key, object);
        boolean mayBeBlind = !isNested && !withUnnamedFields.contains(place);
        byte[] stored = share.look(key, found -> {
            if (lostFields.firstOf(found, object) != null) {
                return isFirst(firstLosing, place);
            } else if (mayBeBlind && !blind.covers(found)) {
                withUnnamedFields.add(place);
                return isFirst(firstUnnamed, place);
            }
            return false;
        });
        if (stored == null && mayBeBlind) {
            share.write(blind);
            return;
        }
        String lost = stored == null ? null : lostFields.firstOf(stored, object);
        if (lost != null) {
            throw new IllegalArgumentException(
                    "The put would drop the field '%.200s' of %s:%s. Send that back, set it to null, or use \"op\": \"overwrite\"."
                            .formatted(lost, place.share(), CollectionKey.describe(key)));
        }
        share.restOn(key);
        share.write(new Change.Put(key, object));
    }

    private static boolean isFirst(AtomicReference<@Nullable Place> first, Place place) {
        return first.compareAndSet(null, place) || place.equals(first.get());
    }
}
