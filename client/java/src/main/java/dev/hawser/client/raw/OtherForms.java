package dev.hawser.client.raw;

import dev.hawser.kernel.keys.Key;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The objects on which a leader has denied a call's guards, though those were true as the program reads them. The next run expects these
 * stored forms. Others could go on storing new ones for ever, so after a second denial on one key, or a few in all, the call reads its
 * guards' keys instead. It is then queued like any other that conflicts, and cannot starve. Immutable.
 */
public final class OtherForms {
    public static final OtherForms NONE = new OtherForms(Map.of());
    public static final OtherForms READ_INSTEAD = new OtherForms(Map.of());

    private static final int MAX_OBJECTS = 8;

    private record Place(String share, Key key) {}

    private final Map<Place, byte[]> objects;

    private OtherForms(Map<Place, byte[]> objects) {
        this.objects = objects;
    }

    public OtherForms with(String share, Key key, byte[] object) {
        Map<Place, byte[]> more = new HashMap<>(objects);
        boolean isFirstOnKey = more.put(new Place(share, key), object) == null;
        return isFirstOnKey && more.size() <= MAX_OBJECTS ? new OtherForms(more) : READ_INSTEAD;
    }

    byte @Nullable [] at(String share, Key key) {
        return objects.isEmpty() ? null : objects.get(new Place(share, key));
    }
}
