package dev.hawser.cli.formats;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Message;
import java.lang.reflect.Method;
import java.util.zip.CRC32C;

/** A checksum of what the code writes for many values. It changes when an encoding does, and not when code is only moved. */
final class Fingerprint {
    private final ByteWriter all = new ByteWriter();

    /** Adds specimens of classes that have a {@code write(ByteWriter)} or an {@code encode()}. */
    Fingerprint specimensOf(String... classNames) throws ReflectiveOperationException {
        for (String name : classNames) {
            Class<?> type = Class.forName("dev.hawser." + name);
            Method encoder = encoderOf(type);
            encoder.setAccessible(true);
            for (Object specimen : Specimens.of(type)) {
                if (encoder.getParameterCount() == 1) {
                    encoder.invoke(specimen, all);
                } else {
                    all.writeBytes((byte[]) encoder.invoke(specimen));
                }
            }
        }
        return this;
    }

    Fingerprint bytes(Iterable<byte[]> pieces) {
        pieces.forEach(all::writeBytes);
        return this;
    }

    @Override
    public String toString() {
        var checksum = new CRC32C();
        checksum.update(all.toArray());
        return "%08x".formatted(checksum.getValue());
    }

    private static Method encoderOf(Class<?> type) throws NoSuchMethodException {
        if (Message.class.isAssignableFrom(type)) {
            return Message.class.getMethod("write", ByteWriter.class);
        }
        try {
            return type.getDeclaredMethod("write", ByteWriter.class);
        } catch (NoSuchMethodException encodesItself) {
            return type.getDeclaredMethod("encode");
        }
    }
}
