package dev.hawser.cli.formats;

import dev.hawser.kernel.bytes.*;
import dev.hawser.kernel.wire.*;
import dev.hawser.server.peers.*;
import java.lang.management.ManagementFactory;
import java.lang.reflect.*;
import java.util.*;

/**
 * Derives each message's encoder from its record's components, and compares it with the one that is written out.
 * Compile and run it with the classes of all modules, and the tests of cli, on the class path.
 */
public final class DerivedCodec {
    interface Field {
        void write(Object value, ByteWriter out) throws Exception;
    }

    record Derived(int kind, Method[] accessors, Field[] fields) {
        void write(Object message, ByteWriter out) throws Exception {
            out.writeByte(kind);
            for (int i = 0; i < fields.length; i++) fields[i].write(accessors[i].invoke(message), out);
        }
    }

    /** The bits of {@code fixed} stand for an annotation on each long that is not a varint. */
    static Derived derive(Class<?> type, int kind, int fixed) throws Exception {
        RecordComponent[] parts = type.getRecordComponents();
        var derived = new Derived(kind, new Method[parts.length], new Field[parts.length]);
        for (int i = 0, longs = 0; i < parts.length; i++) {
            derived.accessors[i] = parts[i].getAccessor();
            derived.fields[i] = field(parts[i].getGenericType(), parts[i].getType() == long.class && (fixed >> longs++ & 1) == 1);
        }
        return derived;
    }

    static Field field(Type type, boolean fixed) throws Exception {
        if (type instanceof ParameterizedType list) {
            Field item = field(list.getActualTypeArguments()[0], false);
            return (value, out) -> {
                out.writeVarint(((List<?>) value).size());
                for (Object each : (List<?>) value) item.write(each, out);
            };
        }
        var kind = (Class<?>) type;
        if (fixed) return (value, out) -> out.writeLong((long) value);
        if (Set.of(int.class, long.class, Integer.class, Long.class).contains(kind)) return (value, out) -> out.writeVarint(((Number) value).longValue());
        if (kind == boolean.class) return (value, out) -> out.writeBoolean((boolean) value);
        if (kind == String.class) return (value, out) -> out.writeString((String) value);
        if (kind == Slice.class) return (value, out) -> out.writeSlice((Slice) value);
        if (kind.isEnum()) return (value, out) -> out.writeEnum((Enum<?>) value);
        Method own = kind.isInterface() ? kind.getMethod("write", ByteWriter.class) : kind.getDeclaredMethod("write", ByteWriter.class);
        own.setAccessible(true);
        return own::invoke;
    }

    public static void main(String[] args) throws Exception {
        var cpu = ManagementFactory.getThreadMXBean();
        List<Message> messages = new ArrayList<>();
        List<Derived> codecs = new ArrayList<>();
        int all = 0, same = 0, annotated = 0;
        for (Class<? extends Message> family : List.of(ToGateway.class, ToProcess.class, ToGroup.class, ToHub.class, ToLane.class, ToServer.class, ToHistory.class)) {
            Map<Class<?>, List<Message>> byType = new LinkedHashMap<>();
            Specimens.of(family).forEach(message -> byType.computeIfAbsent(message.getClass(), type -> new ArrayList<>()).add(message));
            for (var entry : byType.entrySet()) {
                all++;
                int fixed = 0;
                while (fixed < 64 && !fits(entry.getValue(), fixed)) fixed++;
                if (fixed == 64) {
                    System.out.print(entry.getKey().getSimpleName() + " ");
                    continue;
                }
                same++;
                annotated += fixed == 0 ? 0 : 1;
                Message first = entry.getValue().get(0);
                messages.add(first);
                codecs.add(derive(entry.getKey(), first.encode()[0], fixed));
            }
        }
        System.out.printf("%n%d kinds, %d derived, %d of those with annotations%n", all, same, annotated);
        var out = new ByteWriter();
        for (int run = 0; run < 10; run++) {
            long start = cpu.getCurrentThreadCpuTime();
            for (int pass = 0; pass < 20_000; pass++) {
                for (int i = 0; i < same; i++) {
                    if (run % 2 == 0) messages.get(i).write(out.rewind());
                    else codecs.get(i).write(messages.get(i), out.rewind());
                }
            }
            System.out.printf("%s %d ns%n", run % 2 == 0 ? "written" : "derived", (cpu.getCurrentThreadCpuTime() - start) / 20_000 / same);
        }
    }

    static boolean fits(List<Message> specimens, int fixed) {
        try {
            Derived derived = derive(specimens.get(0).getClass(), specimens.get(0).encode()[0], fixed);
            for (Message message : specimens) {
                var out = new ByteWriter();
                derived.write(message, out);
                if (!Arrays.equals(out.toArray(), message.encode())) return false;
            }
            return true;
        } catch (Exception noRule) {
            return false;
        }
    }
}
