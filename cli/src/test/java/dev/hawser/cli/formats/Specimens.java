package dev.hawser.cli.formats;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.compute.Returned;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.wire.Message;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.DirectoryState;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.Secret;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.FeedFilter;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.shares.IdRanges;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes values of a record or a sealed interface, the same ones every time. It follows the declarations, so a new field
 * or kind of message is covered without anybody thinking of it.
 */
final class Specimens {
    private static final int COUNT = 2_000;
    private static final int TRIES = 1_000;

    // Unlike the other generators, this one is specified to give the same numbers on every JDK.
    private final Random random = new Random(1);

    private Specimens() {}

    static <T> List<T> of(Class<T> type) {
        var specimens = new Specimens();
        List<T> all = new ArrayList<>();
        while (all.size() < COUNT) {
            all.add(type.cast(specimens.make(type)));
        }
        return all;
    }

    private Object make(Type type) {
        if (type instanceof ParameterizedType generic && generic.getRawType() == List.class) {
            List<Object> list = new ArrayList<>();
            for (int left = random.nextInt(3); left > 0; left--) {
                list.add(make(generic.getActualTypeArguments()[0]));
            }
            return list;
        } else if (type instanceof ParameterizedType generic && generic.getRawType() == NavigableSet.class) {
            return new TreeSet<>(List.of(make(generic.getActualTypeArguments()[0])));
        } else if (type instanceof ParameterizedType generic
                && Map.class.isAssignableFrom((Class<?>) generic.getRawType())) {
            Type[] types = generic.getActualTypeArguments();
            return new TreeMap<>(Map.of(make(types[0]), make(types[1])));
        }
        var kind = (Class<?>) type;
        Object plain = makePlain(kind);
        if (plain != null) {
            return plain;
        } else if (kind.isEnum()) {
            return pick(kind.getEnumConstants());
        } else if (kind.isSealed()) {
            // A retired record is only ever read, which the saved folders test.
            return make(pick(Stream.of(kind.getPermittedSubclasses())
                    .filter(choice -> !choice.getSimpleName().equals("Retired"))
                    .sorted(Comparator.comparing(Class::getSimpleName))
                    .toArray(Class<?>[]::new)));
        } else if (kind.isRecord()) {
            return makeRecord(kind);
        }
        throw new AssertionError("Teach Specimens to make a " + kind.getName());
    }

    private @Nullable Object makePlain(Class<?> kind) {
        if (kind == int.class || kind == Integer.class) {
            return random.nextInt(300);
        } else if (kind == long.class || kind == Long.class) {
            return random.nextInt(4) == 0 ? 0L : (long) random.nextInt(1 << 30);
        } else if (kind == boolean.class) {
            return random.nextBoolean();
        } else if (kind == String.class) {
            return text();
        } else if (kind == byte[].class) {
            return Fields.of(text(), new byte[] {5});
        } else if (kind == Slice.class) {
            return Slice.of(Fields.of(text(), new byte[] {6}));
        } else if (kind == Key.class) {
            return Key.of(text()).plusLong(random.nextInt());
        } else if (kind == Instant.class) {
            return Instant.ofEpochMilli(random.nextInt(1 << 30));
        } else if (kind == ClosedTimes.class) {
            return ClosedTimes.of(1_000, new TreeMap<>(Map.of(7, (long) random.nextInt(1_000))));
        } else if (kind == FeedFilter.class) {
            long number = (long) make(long.class);
            return new FeedFilter(
                    number,
                    Stream.generate(() -> random.nextInt(300))
                            .limit(random.nextInt(3))
                            .toList());
        } else if (kind == Returned.class) {
            return random.nextBoolean()
                    ? Returned.NONE
                    : Returned.of(new TreeMap<>(Map.of(3, (byte[]) make(byte[].class))));
        } else if (kind == Secret.class) {
            return new Secret((long) make(long.class), (long) make(long.class));
        } else if (kind == Message.class) {
            return make(ToGroup.AskLatest.class);
        } else if (kind == IdRanges.class) {
            return IdRanges.of(1 + random.nextInt(300)).plus(IdRanges.of(1 + random.nextInt(300)));
        } else if (kind == Shares.class) {
            var founding = new Founding(7, List.of(new Member(1, "port-1:7400", true, true, "")), 1, 2);
            var state = new DirectoryState(Directory.founded(founding), 0);
            return new Command.CreateShares(List.of(text(), text()), List.of(), List.of(2), 0)
                    .applyTo(state)
                    .directory()
                    .shares();
        }
        return null;
    }

    /** A record may refuse some values, so others are tried. */
    private Object makeRecord(Class<?> kind) {
        RecordComponent[] components = kind.getRecordComponents();
        for (int tries = 1; ; tries++) {
            try {
                Constructor<?> constructor = kind.getDeclaredConstructor(
                        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
                constructor.setAccessible(true);
                return constructor.newInstance(Arrays.stream(components)
                        .map(component -> make(component.getGenericType()))
                        .toArray());
            } catch (ReflectiveOperationException failure) {
                if (tries == TRIES || !(failure instanceof InvocationTargetException)) {
                    throw new LinkageError("Teach Specimens to make a " + kind.getName(), failure);
                }
            }
        }
    }

    private String text() {
        return "t" + random.nextInt(1_000);
    }

    private <T> T pick(T[] choices) {
        return choices[random.nextInt(choices.length)];
    }
}
