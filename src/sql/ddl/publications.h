// Publications, and how a table's changes name their rows.
//
// Every table repeats the publications that it is in, and a change to either saves the table's
// shape under its exclusive lock. So a writer that was open ends first, and every later one logs
// its rows.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void create_publication(Edit& edit, const ast::CreatePublication& statement);
void alter_publication(Edit& edit, const ast::AlterPublication& statement);
void drop_publications(Edit& edit, const ast::DropPublication& statement);

// Lists a new table in each publication FOR ALL TABLES.
void publish_new_table(Edit& edit, Table& table);
// Called as any table is saved, so that no change stream gets a part of a first copy or an old
// name.
void keep_streams_right(Edit& edit, const Table& table);
// Waits for the writers of partitions whose changes are logged under this table's name.
void revise_published_partitions(Edit& edit, const Table& table);

// Brings the listings that the table and its partitions have through their parents up to date.
void inherit_listings(Edit& edit, Oid table);

void set_replica_identity(Table& table, const ast::alter::SetReplicaIdentity& action);

}  // namespace baton::sql::ddl
