package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.hawser.Hawser;
import dev.hawser.Records;
import dev.hawser.Share;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.SharedQueue;
import dev.hawser.Transaction;
import dev.hawser.Update;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A program that edits a yard at random. It works by reflection, so that the same choices make the same edit with any version of the
 * types in {@link RandomEditsTest}. To rebuild a record is to call its constructor with all the fields that the version has.
 */
final class RandomEditor {
    private static final List<String> FIELDS = List.of("status", "job", "seal", "spare", "used", "loose", "checks");
    private static final List<String> KEYS = List.of("a", "b", "c");

    private final Hawser hawser;
    private final Class<Object> type;
    private final List<SharedMap<String, Object>> maps;
    private final SharedList<Object> list;
    private final SharedQueue<Object> queue;

    /** A box from an earlier snapshot or transaction. */
    private @Nullable Object held;

    private Random random = new Random(0);
    private boolean mayBeRefused;

    /** Each changed copy of the last edit, with the record that it was made from. */
    private final List<Map.Entry<Object, Object>> copies = new ArrayList<>();

    /** The boxes before and after an edit that was not committed. It is thrown to end the transaction. */
    static final class Rehearsal extends RuntimeException {
        private static final long serialVersionUID = 1;

        final transient List<Object> before;
        final transient List<Object> after;
        final transient List<Map.Entry<Object, Object>> copies;

        Rehearsal(List<Object> before, List<Object> after, List<Map.Entry<Object, Object>> copies) {
            this.before = before;
            this.after = after;
            this.copies = List.copyOf(copies);
        }
    }

    @SuppressWarnings("unchecked")
    RandomEditor(Hawser hawser, List<Share> shares, String name, Class<?> boxType) {
        this.hawser = hawser;
        type = (Class<Object>) boxType;
        maps = List.of(shares.get(0).map(name, type), shares.get(1).map(name, type));
        list = shares.get(0).list(name + "-list", type);
        queue = shares.get(0).queue(name + "-queue", type);
    }

    void stock(List<?> boxes) throws Exception {
        hawser.run(tx -> {
            for (int i = 0; i < 6; i++) {
                maps.get(i / 3).put(tx, KEYS.get(i % 3), boxes.get(i));
            }
            list.append(tx, "a", boxes.get(6));
            queue.append(tx, boxes.get(7));
        });
    }

    List<Object> contents() {
        var now = hawser.snapshot();
        return List.of(maps.get(0).entries(now), maps.get(1).entries(now), list.entries(now), queue.values(now));
    }

    /** Tells whether the last edit has built a record, or taken a stand-in out of its record. */
    boolean mayBeRefused() {
        return mayBeRefused;
    }

    void edit(long choices) throws Exception {
        random = new Random(choices);
        mayBeRefused = false;
        copies.clear();
        switch (random.nextInt(12)) {
            case 0 -> held = pick(maps).get(hawser.snapshot(), pick(KEYS));
            case 1 -> held = hawser.transact(queue::poll);
            default ->
                hawser.run(tx -> {
                    random = new Random(~choices);
                    edit(tx);
                });
        }
    }

    /** Shows what {@link #edit(long)} would do. */
    Rehearsal rehearse(long choices) {
        int kind = new Random(choices).nextInt(12);
        return catchThrowableOfType(
                Rehearsal.class,
                () -> hawser.run(tx -> {
                    List<Object> before = boxes(tx);
                    copies.clear();
                    random = new Random(~choices);
                    if (kind == 1) {
                        queue.poll(tx);
                    } else if (kind > 1) {
                        edit(tx);
                    }
                    throw new Rehearsal(before, boxes(tx), copies);
                }));
    }

    private List<Object> boxes(Transaction tx) {
        return Stream.of(maps.get(0).values(tx), maps.get(1).values(tx), list.values(tx), queue.values(tx))
                .<Object>flatMap(Collection::stream)
                .toList();
    }

    /** Reads first, and then makes its writes in any order. */
    private void edit(Transaction tx) {
        List<Runnable> writes = new ArrayList<>();
        SharedMap<String, Object> map = pick(maps);
        String key = pick(KEYS);
        Object box = take(tx, writes);
        switch (random.nextInt(6)) {
            case 0 -> {
                Object other = map.get(tx, key);
                if (other != null) {
                    store(tx, writes, changed(other));
                }
                Object arrival = changed(box);
                writes.add(() -> map.put(tx, key, arrival));
            }
            case 1 -> {
                String field = pick(FIELDS);
                Object other = take(tx, writes);
                store(tx, writes, with(box, field, changedField(other, field)));
                store(tx, writes, with(other, field, changedField(box, field)));
            }
            case 2 -> {
                String field = pick(FIELDS);
                Update update = Update.set(field, changedField(box, field)).andSet("state", random.nextInt(9));
                writes.add(() -> {
                    if (map.containsKey(tx, key)) {
                        Object original = map.require(tx, key);
                        map.update(tx, key, update);
                        copies.add(Map.entry(map.require(tx, key), original));
                    }
                });
            }
            case 3 -> {
                Object seal = changed(pick(new ArrayList<Object>((Collection<?>) field(box, "used"))));
                Object emptied = with(box, "spare", Optional.of(field(box, "seal")));
                store(tx, writes, with(emptied, "seal", seal));
            }
            case 4 -> {
                SharedMap<String, Object> target = pick(maps);
                String targetKey = pick(KEYS);
                writes.add(() -> {
                    if (!target.containsKey(tx, targetKey)) {
                        map.moveTo(tx, key, target, targetKey);
                    }
                });
                store(tx, writes, changed(box));
            }
            default -> store(tx, writes, changed(box));
        }
        Collections.shuffle(writes, random);
        writes.forEach(Runnable::run);
    }

    /** Finds a box somewhere, and may remove it from there. If that place is empty, it makes a new one. */
    private Object take(Transaction tx, List<Runnable> writes) {
        SharedMap<String, Object> map = pick(maps);
        String key = pick(KEYS);
        int place = random.nextInt(8);
        if (place > 1 && random.nextInt(3) == 0) {
            writes.add(place == 2 ? () -> list.remove(tx, key) : () -> map.delete(tx, key));
        }
        Object box = switch (place) {
            case 0 -> held;
            case 1 -> queue.poll(tx);
            case 2 -> list.get(tx, key);
            default -> map.get(tx, key);
        };
        return box != null ? box : brandNew(type);
    }

    private void store(Transaction tx, List<Runnable> writes, Object box) {
        SharedMap<String, Object> map = pick(maps);
        String key = pick(KEYS);
        writes.add(
                switch (random.nextInt(6)) {
                    case 0 -> () -> queue.append(tx, box);
                    case 1 ->
                        () -> {
                            list.remove(tx, key);
                            list.append(tx, key, box);
                        };
                    default -> () -> map.put(tx, key, box);
                });
    }

    private Object changedField(Object box, String name) {
        Object value = field(box, name);
        if (value instanceof Optional<?> optional) {
            return optional.map(this::changed);
        } else if (value instanceof List<?> items) {
            List<Object> result =
                    new ArrayList<>(items.stream().map(this::changed).toList());
            Collections.shuffle(result, random);
            return result;
        } else if (value instanceof Set<?> items) {
            return Set.copyOf(items.stream().map(this::changed).toList());
        } else if (value instanceof Map<?, ?> entries) {
            Map<Object, Object> result = new HashMap<>();
            entries.forEach((key, item) -> result.put(changed(key), item));
            return result;
        }
        mayBeRefused |= value.toString().equals("UNKNOWN");
        return value instanceof Record ? changed(value) : value;
    }

    private Object changed(Object record) {
        int state = random.nextInt(9);
        return random.nextBoolean() ? record : with(record, "state", state);
    }

    private Object with(Object record, String name, Object value) {
        boolean rebuilds = random.nextBoolean();
        if (record.getClass().getRecordComponents().length == 0) {
            // The old version can do nothing with a choice that it lacks but build an empty one.
            mayBeRefused = true;
            return build(record.getClass(), component -> null);
        }
        mayBeRefused |= rebuilds;
        Object copy = rebuilds
                ? build(
                        record.getClass(),
                        component -> component.getName().equals(name) ? value : in(record, component))
                : Records.with(record, name, value);
        copies.add(Map.entry(copy, record));
        return copy;
    }

    private Object brandNew(Class<?> record) {
        mayBeRefused = true;
        return build(record, component -> switch (component.getName()) {
            case "id" -> "new" + random.nextLong();
            case "state" -> 0;
            case "status" -> component.getType().getEnumConstants()[0];
            case "job" ->
                brandNew(Stream.of(component.getType().getPermittedSubclasses())
                        .filter(choice -> choice.getSimpleName().equals("Lift"))
                        .findAny()
                        .orElseThrow());
            case "seal" -> brandNew(component.getType());
            case "spare" -> Optional.empty();
            case "used" -> List.of(brandNew(type.getRecordComponents()[4].getType()));
            case "loose" -> Set.of();
            case "checks" -> Map.of();
            default -> null;
        });
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static Object field(Object record, String name) {
        return Objects.requireNonNull(in(
                record,
                Stream.of(record.getClass().getRecordComponents())
                        .filter(component -> component.getName().equals(name))
                        .findAny()
                        .orElseThrow()));
    }

    private static @Nullable Object in(Object record, RecordComponent component) {
        try {
            return component.getAccessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Object build(Class<?> record, Function<RecordComponent, @Nullable Object> values) {
        try {
            return record.getDeclaredConstructors()[0].newInstance(
                    Stream.of(record.getRecordComponents()).map(values).toArray());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
