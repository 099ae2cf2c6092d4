package dev.hawser;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a field that older programs and older objects lack. It is not stored while it is what a missing one is read as: zero, false,
 * empty or null. So older programs meet no unknown field until somebody gives it another value.
 *
 * <pre>{@code
 * record Box(String number, int weightKg, @Added boolean sealed) {}
 * }</pre>
 *
 * A record whose constructor, accessor or Kotlin default gives it another value is refused. Give such a default from a method of its own.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.PARAMETER})
public @interface Added {}
