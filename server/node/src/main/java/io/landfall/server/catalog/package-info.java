/// This node's copy of the directory's catalog, and how far it can be trusted. Start at [CatalogCache].
package io.landfall.server.catalog;
