package dev.hawser;

import dev.hawser.client.mapping.Converter;
import java.util.function.Function;

/** Lets a class of your own, or of a library, be shared wherever a record or a string can. */
public final class Converters {
    private Converters() {}

    /**
     * Says how a class is stored, for all connections. Call it before the class is first used.
     *
     * <pre>{@code
     * Converters.register(Iban.class, String.class, Iban::toString, Iban::parse);
     * }</pre>
     *
     * @param stored a record, or a type without parts, such as {@code String} or {@code Long}. Other clients see that
     * @throws MappingException if the stored type is neither, or the class has been used or registered in another form
     */
    public static <T, S> void register(
            Class<T> type,
            Class<S> stored,
            Function<? super T, ? extends S> toStored,
            Function<? super S, ? extends T> fromStored) {
        Converter.register(
                type, stored, value -> toStored.apply(type.cast(value)), value -> fromStored.apply(stored.cast(value)));
    }
}
