find_package(Boost REQUIRED COMPONENTS context GLOBAL)
baton_layer(runtime baton_base Boost::context absl::any_invocable OpenSSL::SSL)
