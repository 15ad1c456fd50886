pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)
baton_layer(io baton_runtime PkgConfig::uring aio)
