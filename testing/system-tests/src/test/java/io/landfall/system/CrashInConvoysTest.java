package io.landfall.system;

@WithConvoys
class CrashInConvoysTest extends CrashTest {}
