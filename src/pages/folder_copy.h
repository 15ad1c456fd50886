// Both ends of a copy of a data folder.
#pragma once

#include "pages/folder_sink.h"
#include "pages/folder_source.h"
