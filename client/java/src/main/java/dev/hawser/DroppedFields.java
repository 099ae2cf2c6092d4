package dev.hawser;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Names the fields that a record used to have. Without this, they look like those of a newer version, which must not be lost. With it,
 * they are discarded when the record is next put.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface DroppedFields {
    /** Returns the fields' names. */
    String[] value();
}
