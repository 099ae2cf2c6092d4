package dev.hawser;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a field that older programs and older objects lack. It is not stored while it equals what a missing one is read as: zero, false,
 * empty, null, or the constructor's default. So older programs meet no unknown field until somebody gives it another value.
 *
 * <pre>{@code
 * record Box(String number, int weightKg, @Added boolean sealed) {}
 * }</pre>
 *
 * Objects that lack the field follow its default, so do not change that later.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.PARAMETER})
public @interface Added {}
