package io.landfall.system;

@WithConvoys
class OldDisksInConvoysTest extends OldDisksTest {}
