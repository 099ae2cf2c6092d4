package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hawser.ChangeSet;
import dev.hawser.Hawser;
import dev.hawser.Index;
import dev.hawser.MappingException;
import dev.hawser.Range;
import dev.hawser.Ref;
import dev.hawser.Share;
import dev.hawser.SharedCollection;
import dev.hawser.SharedMap;
import dev.hawser.SharedSet;
import dev.hawser.Transaction;
import dev.hawser.Update;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Draws a key's record and another order of its like parts. Every method of a map or a set must refuse that order, whenever it is called. */
@SuppressWarnings("NullAway") // Reflection passes null where a method takes it.
class ReorderedKeysTest extends TwoProcesses {
    private static final int SEEDS = Integer.getInteger("seeds", 6);

    record Box(int weightKg) {}

    record Pointer(Ref<Box> box) {}

    @Test
    void noMethodTakesAnotherOrder(@TempDir Path folder) throws Exception {
        var source = new StringBuilder();
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new Random(seed);
            String like = random.nextBoolean() ? "int" : "String";
            List<String> parts = new ArrayList<>(List.of(like + " a", like + " b"));
            Stream.of("int c", "String d").filter(part -> random.nextBoolean()).forEach(parts::add);
            Collections.shuffle(parts, random);
            source.append("public record Key%d(%s) {}\n".formatted(seed, String.join(", ", parts)));
            Collections.swap(parts, parts.indexOf(like + " a"), parts.indexOf(like + " b"));
            source.append("public record Other%d(%s) {}\n".formatted(seed, String.join(", ", parts)));
        }
        var types = new GeneratedTypes(folder, source);
        int uses = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new Random(seed);
            for (Method method : Stream.of(SharedMap.class, SharedSet.class)
                    .flatMap(type -> Stream.of(type.getDeclaredMethods()))
                    .filter(method -> !method.isSynthetic())
                    .sorted(Comparator.comparing(Method::toString))
                    .toList()) {
                var use = new Use("c" + uses++, method, types.named("Key" + seed), types.named("Other" + seed));
                if (List.of(method.getParameterTypes()).contains(ChangeSet.class)) {
                    use.watch();
                } else {
                    use.transact(random.nextInt(3), random.nextBoolean());
                }
            }
        }
    }

    @Test
    void aReferenceToADeletedShareCanStillBeStored() throws Exception {
        record Slot(int row, int tier) {}
        var pointer = new Pointer(berth.map("slots", Slot.class, Box.class).ref(new Slot(1, 2)));
        us.delete(berth.name(), 0);

        us.run(tx -> yard.map("pointers", Pointer.class).put(tx, "a", pointer));

        assertThat(yard.map("pointers", Pointer.class).get(us.snapshot(), "a")).isEqualTo(pointer);
    }

    private final class Use {
        private final String name;
        private final Method method;
        private final Class<Object> proper;
        private final Class<Object> other;

        Use(String name, Method method, Class<Object> proper, Class<Object> other) {
            this.name = name;
            this.method = method;
            this.proper = proper;
            this.other = other;
        }

        void watch() throws Exception {
            BlockingQueue<ChangeSet> heard = new LinkedBlockingQueue<>();
            try (var unused = us.watch((snapshot, changes) -> heard.add(changes))) {
                them.run(this::fill);
                ChangeSet changes = next(heard);
                while (!collectionIn(yard, proper).changedIn(changes)) {
                    changes = next(heard);
                }
                ChangeSet filling = changes;
                assertRefused(catchThrowable(() -> call(yard, filling)));
            }
        }

        /** The share is open, open in part, or not open. The first entry comes before the use, or between it and its commit. */
        void transact(int opening, boolean races) throws Exception {
            try (Hawser process = cluster.connect()) {
                Share share = switch (opening) {
                    case 0 -> process.open(yard.name());
                    case 1 -> process.open(yard.name(), Range.of(name), Range.of("pointers"));
                    default -> process.remote(yard.name());
                };
                Consumer<Transaction> use = tx -> {
                    Object result = call(share, tx);
                    if (result instanceof Index<?, ?, ?> index) {
                        index.unreadable(tx);
                    }
                    @SuppressWarnings("unchecked") // The map holds boxes.
                    var pointer = new Pointer(result instanceof Ref<?> ref ? (Ref<Box>) ref : null);
                    share.map("pointers", Pointer.class).put(tx, name, pointer);
                };
                if (!races) {
                    them.run(this::fill);
                }
                assertRefused(catchThrowable(() -> race(process, use, races ? this::fill : tx -> {})));
            }
        }

        private void assertRefused(Throwable thrown) {
            assertThat(thrown)
                    .as("%s with %s", method, List.of(other.getRecordComponents()))
                    .isInstanceOf(MappingException.class)
                    .hasMessageContaining("Restore the order");
        }

        private void fill(Transaction tx) {
            if (method.getDeclaringClass() == SharedSet.class) {
                yard.set(name, proper).add(tx, keyOf(proper));
            } else {
                yard.map(name, proper, Box.class).put(tx, keyOf(proper), new Box(1));
            }
        }

        private SharedCollection collectionIn(Share share, Class<Object> keys) {
            return method.getDeclaringClass() == SharedSet.class
                    ? share.set(name, keys)
                    : share.map(name, keys, Box.class);
        }

        /** Both orders give the same bytes. */
        private Object keyOf(Class<?> type) {
            List<String> names = Stream.of(type.getRecordComponents())
                    .map(component -> component.getName())
                    .toList();
            return GeneratedTypes.build(type, part -> {
                int place = names.indexOf(part.getName());
                return part.getType() == int.class ? (Object) place : "p" + place;
            });
        }

        private Object call(Share share, Object context) {
            Object collection = collectionIn(share, other);
            Object[] arguments = new Object[method.getParameterCount()];
            for (int i = 0; i < arguments.length; i++) {
                arguments[i] = argumentFor(
                        method.getGenericParameterTypes()[i], method.getParameterTypes()[i], collection, context);
            }
            try {
                return method.invoke(collection, arguments);
            } catch (InvocationTargetException e) {
                if (e.getCause() instanceof NoSuchElementException absent) {
                    return absent;
                }
                throw (RuntimeException) e.getCause();
            } catch (IllegalAccessException e) {
                throw new LinkageError(e.getMessage(), e);
            }
        }

        private Object argumentFor(Type declared, Class<?> type, Object collection, Object context) {
            if (declared instanceof TypeVariable<?> variable) {
                return variable.getName().equals("V") ? new Box(2) : keyOf(other);
            }
            return Stream.of(context, collection, List.of(keyOf(other)), Update.set("weightKg", 2), (Function<
                                    Box, Integer>)
                            Box::weightKg)
                    .filter(type::isInstance)
                    .findFirst()
                    .orElse(type == int.class ? (Object) 10 : null);
        }
    }
}
