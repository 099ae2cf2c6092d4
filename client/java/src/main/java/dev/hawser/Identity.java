package dev.hawser;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks the field that says which thing a record describes, wherever it is stored. Several marked fields make one identity.
 *
 * <pre>{@code
 * record Box(@Identity String number, int weightKg) {}
 * }</pre>
 *
 * A record that the application builds then takes the unknown fields of the one with the same identity that the transaction has read,
 * replaced or deleted. So two different things must never have the same identity, not even in different collections. Nothing is stored
 * for this, and uniqueness is not checked.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.PARAMETER})
public @interface Identity {}
