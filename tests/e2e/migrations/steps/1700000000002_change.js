export function up(pgm) {
  pgm.renameColumn("payments", "amount", "cents");
  pgm.renameTypeValue("state", "paid", "settled");
  pgm.createIndex("payments", ["state", "made"], { where: "state <> 'settled'" });
}
