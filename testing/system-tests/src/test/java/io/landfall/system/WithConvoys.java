package io.landfall.system;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/// The class's [TestCluster] runs with `--convoys`, so its leaders are gathered and most transactions are fused.
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@interface WithConvoys {}
