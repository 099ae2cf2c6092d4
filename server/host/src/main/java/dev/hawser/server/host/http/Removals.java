package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.values.CollectionKey;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that one commit removes only fields which its program knows. An object may go if the write {@code knows} its fields, if its
 * successor has the others, or if the commit stores an equal copy. Each value excuses one removal: a container that has been moved here says
 * nothing of what the program knows about the one that it replaces.
 *
 * <p>A small request can replace gigabytes, and the library keeps each object that makes a run repeat. So the objects are only looked at, a
 * {@link Finding} is kept of each, and one alone has the run repeated.
 */
final class Removals {
    static final int MAX_NAMES_SHOWN = 500;

    /** Says that a write would remove a field that its program does not name. */
    static final class UnknownFieldException extends IllegalArgumentException {
        private static final long serialVersionUID = 1;

        final transient JsonNode knows;

        UnknownFieldException(String message, JsonNode knows) {
            super(message);
            this.knows = knows;
        }
    }

    private record Place(String share, Key key) {}

    /**
     * What a removal needs, given the object that is stored.
     *
     * @param copy the commit's value that equals the object
     */
    private record Finding(Need need, @Nullable ByteBuffer copy) {
        static final Finding HARMLESS = new Finding(Need.NOTHING, null);
    }

    private enum Need {
        NOTHING,
        SUCCESSOR,
        COPY
    }

    /** All that the commit does to one key. */
    private static final class Removal {
        final Place place;
        FieldNames knows = FieldNames.NONE;
        boolean isChecked = true;
        byte @Nullable [] successor;
        volatile Finding finding = Finding.HARMLESS;

        Removal(Place place) {
            this.place = place;
        }
    }

    private final Map<Place, Removal> removals = new LinkedHashMap<>();
    private final List<ByteBuffer> queued = new ArrayList<>();
    private final Map<ByteBuffer, ByteBuffer> values = new HashMap<>();
    private final NamedFields named = new NamedFields();

    /** Takes a put, or without an object a delete. With no names, it drops whatever is there. */
    void add(String share, Key key, byte @Nullable [] object, @Nullable FieldNames knows) {
        Removal removal = removals.computeIfAbsent(new Place(share, key), Removal::new);
        removal.successor = object;
        if (knows == null) {
            removal.isChecked = false;
        } else if (!knows.equals(FieldNames.NONE)) {
            removal.knows = knows;
        }
        if (object != null) {
            note(object);
        }
    }

    /** Takes an append to a list. It replaces nothing, as it is aborted if its key is there. */
    void addToList(String share, Key key, byte[] object) {
        add(share, key, object, removals.containsKey(new Place(share, key)) ? FieldNames.NONE : null);
    }

    void addToQueue(byte[] object) {
        queued.add(note(object));
    }

    private ByteBuffer note(byte[] object) {
        return values.computeIfAbsent(ByteBuffer.wrap(object), same -> same);
    }

    /** The first value of a queue, whose key only a run can tell. */
    record Taken(String share, Key key, FieldNames knows) {}

    /** Throws if the run would lose a field, and otherwise makes it rest on what has been found. */
    void check(Function<String, ShareWriter> shares, List<Taken> taken) {
        List<Removal> checked = new ArrayList<>(removals.values());
        checked.removeIf(removal -> !removal.isChecked);
        for (Taken head : taken) {
            var removal = new Removal(new Place(head.share, head.key));
            removal.knows = head.knows;
            checked.add(removal);
        }
        var firstChanged = new AtomicReference<@Nullable Removal>();
        var hasEnded = new AtomicBoolean();
        var judged = new HashMap<Removal, Finding>();
        for (Removal removal : checked) {
            byte[] stored = shares.apply(removal.place.share).lookInBase(removal.place.key, found -> {
                if (!hasEnded.get()) {
                    // The body is reading this object itself.
                    return false;
                }
                removal.finding = findingOf(removal, found);
                boolean matters = removal.finding.need == Need.COPY || judged.containsKey(removal);
                return matters
                        && !removal.finding.equals(judged.get(removal))
                        && (firstChanged.compareAndSet(null, removal) || removal.equals(firstChanged.get()));
            });
            if (stored != null) {
                removal.finding = findingOf(removal, stored);
            }
        }
        if (checked.stream().noneMatch(removal -> removal.finding.need == Need.COPY)) {
            checked.forEach(removal -> guard(shares.apply(removal.place.share), removal));
            hasEnded.set(true);
            return;
        }
        try {
            for (Removal loser = firstUnexcused(checked); loser != null; loser = firstUnexcused(checked)) {
                refuseIfStillSo(shares.apply(loser.place.share), loser);
            }
            checked.forEach(removal -> shares.apply(removal.place.share).restOn(removal.place.key));
        } finally {
            checked.forEach(removal -> judged.put(removal, removal.finding));
            hasEnded.set(true);
        }
    }

    private Finding findingOf(Removal removal, byte @Nullable [] stored) {
        if (stored == null || LostFields.of(stored, null, removal.knows, 1).isEmpty()) {
            return Finding.HARMLESS;
        }
        boolean isKept =
                LostFields.of(stored, removal.successor, removal.knows, 1).isEmpty();
        return new Finding(isKept ? Need.SUCCESSOR : Need.COPY, values.get(ByteBuffer.wrap(stored)));
    }

    /** Keeps a write blind. The leader has the run repeated only if a rival has stored a field that the write does not name. */
    private void guard(ShareWriter share, Removal removal) {
        share.removesOnly(removal.place.key, named.of(removal.knows, removal.successor));
    }

    /** Gives each removal that needs a copy one. If that was another's successor, the other then needs a copy in its turn. */
    private @Nullable Removal firstUnexcused(Collection<Removal> checked) {
        Map<ByteBuffer, Integer> spare = new HashMap<>();
        Map<ByteBuffer, Deque<Removal>> inUse = new HashMap<>();
        queued.forEach(value -> spare.merge(value, 1, Integer::sum));
        for (Removal removal : removals.values()) {
            if (removal.successor != null && removal.finding.need == Need.SUCCESSOR) {
                inUse.computeIfAbsent(ByteBuffer.wrap(removal.successor), any -> new ArrayDeque<>(1))
                        .add(removal);
            } else if (removal.successor != null) {
                spare.merge(ByteBuffer.wrap(removal.successor), 1, Integer::sum);
            }
        }
        Deque<Removal> needy = new ArrayDeque<>(checked.stream()
                .filter(removal -> removal.finding.need == Need.COPY)
                .toList());
        while (!needy.isEmpty()) {
            Removal removal = needy.remove();
            ByteBuffer copy = removal.finding.copy;
            if (copy == null) {
                return removal;
            } else if (spare.merge(copy, -1, Integer::sum) < 0) {
                Deque<Removal> users = inUse.get(copy);
                if (users == null || users.isEmpty()) {
                    return removal;
                }
                needy.add(users.remove());
            }
        }
        return null;
    }

    /** Reads the object, since its finding may be from an earlier run, and has no names. */
    private void refuseIfStillSo(ShareWriter share, Removal loser) {
        Key key = loser.place.key;
        share.dependOn(key);
        byte[] stored = share.base().get(key);
        Finding former = loser.finding;
        loser.finding = findingOf(loser, stored);
        if (stored == null || !loser.finding.equals(former)) {
            return;
        }
        List<List<String>> lost =
                LostFields.of(stored, former.need == Need.COPY ? loser.successor : null, loser.knows, MAX_NAMES_SHOWN);
        throw refusal(loser.place.share, key, lost, loser.knows, loser.successor == null ? "discard" : "overwrite");
    }

    /** Takes the paths of the fields that would be lost, and the operation that would drop them on purpose. */
    static UnknownFieldException refusal(
            String share, Key key, List<List<String>> lost, FieldNames knows, String dropper) {
        var needed = new FieldNames().addAll(knows.toJson());
        for (List<String> path : lost) {
            FieldNames names = needed;
            for (String name : path) {
                names = names.add(name);
            }
        }
        return new UnknownFieldException(
                ("The write would drop the field '%.200s' of %s:%s. Send the record back as you read it. If your program knows these fields,"
                                + " add \"knows\": %.4000s to the write. To drop whatever is there, use \"op\": \"%s\".")
                        .formatted(
                                String.join(".", lost.get(0)),
                                share,
                                CollectionKey.describe(key),
                                needed.toJson(),
                                dropper),
                needed.toJson());
    }
}
