package dev.hawser.codegen;

import static java.lang.annotation.ElementType.RECORD_COMPONENT;
import static java.lang.annotation.ElementType.TYPE;
import static java.lang.annotation.RetentionPolicy.SOURCE;

import java.lang.annotation.Retention;
import java.lang.annotation.Target;

/**
 * The annotations that describe messages. A message is its kind in one byte, and then its record's components in order.
 *
 * <ul>
 *   <li>An {@code int} or a {@code long} is a varint, and must not be negative. A {@code boolean} or an enum is one byte.
 *   <li>A {@code String}, a {@code Slice} or a {@code byte[]} follows its length, and the items of a {@code List} follow their count.
 *   <li>A {@code @Nullable} value follows a boolean that says whether it is there.
 *   <li>A class that has {@code static read(ByteReader)} and {@code write(ByteWriter)} encodes itself.
 *   <li>Any other record of the same module is its components in order. Any other interface is a whole message of the same family.
 * </ul>
 *
 * <p>If a record has a method {@code requireWellFormed()}, that is called on whatever has been read.
 */
public final class Wire {
    private Wire() {}

    /**
     * Marks a sealed interface of messages. Its package gets the class {@code NameCodec}, with the methods {@code read}, {@code write} and
     * {@code writeWithoutOptionalFields}.
     */
    @Retention(SOURCE)
    @Target(TYPE)
    public @interface Family {
        /** Who reads the messages. */
        Reader value();

        /** The kinds that the interface's {@code readByHand(kind, in)} reads.  */
        int[] byHand() default {};
    }

    /** Who reads a family of messages. */
    public enum Reader {
        /** Processes write them, so the TypeScript client gets their encoder, and the documents a table. */
        GATEWAY,
        /** The TypeScript client gets their decoder, and the documents a table. */
        PROCESS,
        SERVER,
        /** They are stored, and every replica must read them alike. */
        LOG
    }

    /** Gives a message its first byte. */
    @Retention(SOURCE)
    @Target(TYPE)
    public @interface Kind {
        int value();
    }

    /** Stands in place of {@link Kind} on a message, or an interface of some, that has its own {@code write} and is read by hand. */
    @Retention(SOURCE)
    @Target(TYPE)
    public @interface ByHand {}

    /** Gives a record that is no message a class {@code NameCodec}, to which its own {@code read} and {@code write} can delegate. */
    @Retention(SOURCE)
    @Target(TYPE)
    public @interface Value {}

    /** Writes a {@code long} in eight bytes. It suits random and negative numbers. */
    @Retention(SOURCE)
    @Target(RECORD_COMPONENT)
    public @interface Fixed {}

    /** Writes a {@code long} that may be negative as a zigzag varint. */
    @Retention(SOURCE)
    @Target(RECORD_COMPONENT)
    public @interface Signed {}

    /** Says that a varint may exceed 2^53, so that TypeScript needs a {@code bigint}. */
    @Retention(SOURCE)
    @Target(RECORD_COMPONENT)
    public @interface Big {}

    /** Writes a {@code long} that may be -1 as the varint that is one higher. TypeScript leaves the field out for -1. */
    @Retention(SOURCE)
    @Target(RECORD_COMPONENT)
    public @interface PlusOne {}

    /** Reads a {@code Slice} as a copy, so that it does not keep its whole packet alive. */
    @Retention(SOURCE)
    @Target(RECORD_COMPONENT)
    public @interface Copied {}

    /** Writes a message that is a part of another with its kind. */
    @Retention(SOURCE)
    @Target(RECORD_COMPONENT)
    public @interface Whole {}

    /** Names other methods of the component's class. For a list, they are of the items' class, and the reader reads the whole list. */
    @Retention(SOURCE)
    @Target(RECORD_COMPONENT)
    public @interface Via {
        String read() default "read";

        String write() default "write";
    }

    /**
     * Says that a message may lack this component. It is sent only if it is not 0, false, null, empty or an enum's first constant, and has
     * that value if it has not been sent. A reader that does not know it passes over it, so no promise may rest on its being understood.
     * Version 10 cannot read it.
     */
    @Retention(SOURCE)
    @Target(RECORD_COMPONENT)
    public @interface OptionalField {
        /** Its tag, from 1. The tags of one message rise, and none is ever used for another field. */
        int value();
    }

    /**
     * Says that only a further kind of the message has this component, and those after it. That kind is used if the component is not 0,
     * false, null or empty. It suits a field that its reader must understand.
     */
    @Retention(SOURCE)
    @Target(RECORD_COMPONENT)
    public @interface Longer {
        /** The further kind. */
        int value();

        /** The component whose value this one has in the shorter kind, if that is not 0. */
        String otherwise() default "";

        /** Whether it is written before all other components. */
        boolean first() default false;
    }
}
