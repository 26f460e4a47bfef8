package io.landfall.system;

@WithConvoys
class RollingRestartInConvoysTest extends RollingRestartTest {}
