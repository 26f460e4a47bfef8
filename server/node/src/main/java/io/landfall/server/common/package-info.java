/// The settings, limits and identities that the node's other packages share. It uses none of them.
package io.landfall.server.common;
