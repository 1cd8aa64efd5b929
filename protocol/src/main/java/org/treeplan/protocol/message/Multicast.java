package org.treeplan.protocol.message;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component that is the same object in many consecutive messages, and is therefore
 * encoded once. Neither it nor anything that it refers to may be modified after the first encoding.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface Multicast {}
